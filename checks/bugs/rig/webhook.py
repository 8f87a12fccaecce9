"""A webhook receiver on loopback that keeps what it is sent."""

import http.server
import json
import threading

from ports import free_port


class Hook:
    def __init__(self):
        hook, port = self, free_port()
        self.posts, self.url = [], f"http://127.0.0.1:{port}/"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                self.send_response(hook.receive(json.loads(self.rfile.read(int(self.headers["Content-Length"])))))
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def receive(self, post):
        """Keeps a post, and gives the status to answer it with."""
        self.posts.append(post)
        return 200

    def under(self, heading, text):
        return [alarm for post in list(self.posts) for alarm in post[heading] if text in alarm["text"]]
