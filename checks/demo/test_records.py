"""Three coordinators with 2 GiB of heap each, among lost disks, idle readers and a webhook that stalls."""

import csv
import http.server
import io
import json
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from browser import LOOPBACK
from campus import ROUSE, Program, until
from launcher import Layout, write_tree

SITE = {
    "gateways.csv": "gateway,backup\nb1/gw,\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nb1/lamp,b1/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nb1/lamp,level,actuator,number,0\n",
    "rules/notes.rules": "bag b1/notes\nbag b1/large\n",
}
NODES = (1, 2, 3)


def text():
    return os.urandom(2000).hex()


def large_lines():
    """Its answer takes 200 KB, and it leaves nothing behind."""
    return f'put b1/notes ("{text()}"); get b1/notes (_)\n' * 25


class StallingWebhook(http.server.ThreadingHTTPServer):
    """Never sends the body that it promises in its first answer."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.server.posts.append(json.loads(self.rfile.read(int(self.headers["content-length"]))))
            stalls = len(self.server.posts) == 1
            self.send_response_only(200)
            self.send_header("content-length", str(10 * stalls))
            self.end_headers()
            if stalls:
                self.rfile.read(1)

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.posts = []
        threading.Thread(target=self.serve_forever).start()

    def kinds(self, change):
        return [alarm["kind"] for post in self.posts for alarm in post[change]]


class RecordsTest(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        self.addCleanup(scratch.cleanup)
        self.work = Path(scratch.name)
        (self.work / "site/rules").mkdir(parents=True)
        write_tree(self.work / "site", SITE)
        self.layout = Layout(self.work, len(NODES))
        self.ports = self.layout.apis
        self.layout.write_cluster_file()
        self.run_rouse(*self.layout.init())
        self.token = (self.work / "credentials/client/token").read_text().strip()
        self.nodes = {}
        for node in NODES:
            self.start(node)
        self.rouse("apply", "site")

    def run_rouse(self, *arguments):
        done = subprocess.run([ROUSE, *arguments], capture_output=True, text=True, cwd=self.work)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def rouse(self, *arguments):
        return self.run_rouse(*arguments, "--patience", "60")

    def program(self, name, *arguments):
        program = Program(self.work / f"{name}.log", [ROUSE, *arguments], cwd=self.work,
                          env=os.environ | {"ROUSE_JAVA_OPTS": "-Xmx2g"})
        self.addCleanup(program.process.end)
        return program

    def start(self, node):
        self.nodes[node] = self.program(f"node-{node}", *self.layout.coordinator(node, f"data/{node}", replicas=3))

    def kill(self, node):
        self.nodes[node].process.end()

    def ask(self, path, body=None, node=1):
        """The status and the answer."""
        request = urllib.request.Request(f"http://127.0.0.1:{self.ports[node]}{path}", body and body.encode(),
                                         {"authorization": "Bearer " + self.token})
        try:
            with LOOPBACK.open(request, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)
        except urllib.error.URLError:
            return None, {}

    def commit(self, key, lines):
        until(key, lambda: self.ask(f"/v1/transactions?key={key}", lines)[1].get("outcome") == "committed")

    def idle_readers(self, count, path, token):
        for _ in range(count):
            reader = socket.create_connection(("127.0.0.1", self.ports[1]))
            self.addCleanup(reader.close)
            reader.sendall(f"GET {path} HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer {token}\r\n\r\n".encode())

    def test_the_audit_trail_outlives_every_disk_and_names_each_token(self):
        nurse = json.loads(self.rouse("token", "create", "nurse", "--role", "operator", "--json"))["secret"]
        admin, self.token = self.token, nurse
        self.commit("call", 'put b1/large (1); alarm "bed 4"')
        self.assertEqual(self.ask("/v1/alarms/acknowledge", '{"building": "b1", "id": "1"}')[0], 200)
        self.token = admin
        for number in range(130):
            self.commit(f"k{number}", large_lines())

        for node in NODES:
            self.kill(node)
            shutil.rmtree(self.work / f"data/{node}")
            self.start(node)
            until("it to rejoin", lambda: self.ask("/v1/status", node=node)[1].get("rejoined"))
            self.nodes[node].printed("copied from the other members")

        csv.field_size_limit(1 << 20)
        rows = list(csv.DictReader(io.StringIO(self.rouse("history", "--csv", "--limit", "1000"))))
        self.assertEqual([(row["by"], row["action"] or row["key"]) for row in rows], [
            ("admin", "apply"), ("admin", "create-token"), ("nurse", "call"), ("nurse", "acknowledge"),
            *(("admin", f"k{number}") for number in range(130))])

    def test_readers_that_never_read_stop_nothing_and_safety_has_room_when_keys_have_none(self):
        viewer = json.loads(self.rouse("token", "create", "wall", "--role", "viewer", "--json"))["secret"]
        for number in range(75):
            self.commit(f"fill{number}", f'put b1/large ("{text()}")\n' * 50)
        self.idle_readers(256, "/v1/outcomes", viewer)
        self.idle_readers(200, "/v1/bags/b1/large?limit=10000", viewer)

        # Counted and not timed, since a slow machine takes minutes over it. So many answers are half of the heap.
        answers = (self.ask(f"/v1/transactions?key=large{number}", large_lines())[1] for number in range(5000))
        self.assertTrue(any("too busy" in answer.get("message", "") for answer in answers))

        self.assertEqual(self.ask("/v1/transactions?key=late", "put b1/notes (1)")[0], 503)
        self.assertEqual(self.ask("/v1/transactions?key=fire&priority=safety", "put b1/notes (1)")[1]["outcome"], "committed")
        large = until("a whole read", lambda: self.ask("/v1/bags/b1/large?limit=10000")[1].get("entries"))
        self.assertEqual(len(large), 3750)
        self.assertEqual([node.process.poll() for node in self.nodes.values()], [None] * 3)

    def test_a_stalled_webhook_is_told_again_and_hears_of_a_dead_cluster(self):
        hook = StallingWebhook()
        self.addCleanup(hook.server_close)
        self.addCleanup(hook.shutdown)
        until("the alarm", lambda: "unserved" in self.rouse("alarms"))
        self.program("alarms", "alarms", "--webhook", f"http://127.0.0.1:{hook.server_port}/")
        until("the second post", lambda: hook.kinds("opened").count("unserved") == 2)

        for node in NODES:
            self.kill(node)
        until("the alarm", lambda: "cluster-down" in hook.kinds("opened"))
        for node in NODES:
            self.start(node)
        until("it to clear", lambda: "cluster-down" in hook.kinds("cleared"))
        self.assertNotIn("unserved", hook.kinds("cleared"))
