"""A real demo behind nginx with its default settings, under a path of its own."""

import shutil
import socket
from pathlib import Path

from browser import Browser
from campus import DemoCase, Program, until
from ports import free_port

NGINX = shutil.which("nginx") or "/usr/sbin/nginx"


class ProxyTest(DemoCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        port, api = free_port(), cls.cluster[1].split(",")[0]
        folders = " ".join(f"{kind}_temp_path {cls.scratch}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (cls.scratch / "nginx.conf").write_text(
            f"daemon off; master_process off; pid {cls.scratch}/nginx.pid; error_log stderr; events {{}}"
            f"http {{ access_log off; {folders} server {{ listen 127.0.0.1:{port}; root {cls.scratch}/none;"
            f"location /plant/rouse/ {{ proxy_pass {api}/; }} }} }}")
        nginx = Program(cls.scratch / "nginx.log", [NGINX, "-e", "stderr", "-c", cls.scratch / "nginx.conf"])
        cls.addClassCleanup(nginx.stop)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0
        until("nginx", listens)
        cls.cluster[1] = cls.proxy = f"http://127.0.0.1:{port}/plant/rouse/"

    def test_a_transaction_commits_through_the_proxy(self):
        self.assertEqual(self.rouse("txn", 'put b01/c01/lab-2/damper-a ("position", 60)')["outcome"], "committed")

    def test_the_first_event_of_a_quiet_stream_is_not_held_in_the_proxys_buffer(self):
        token = Path(self.told(r"token file +(\S+)")).read_text().strip()
        curl = Program(self.scratch / "curl.log", ["curl", "-sN", "-H", f"Authorization: Bearer {token}", self.proxy + "v1/outcomes"])
        self.addCleanup(curl.stop)
        # nginx passes on what it has buffered in pieces of 4 KiB, less the headers.
        self.assertLess(len(until("the stream's first bytes", curl.text)), 3000)

    def test_watch_shows_a_commit(self):
        watch = Program(self.scratch / "watch.log", [self.launcher, "watch", *self.cluster])
        self.addCleanup(watch.stop)
        watch.printed("committed")

    def test_the_console_works_under_the_path(self):
        browser = Browser(self.scratch)
        self.addCleanup(browser.close)
        browser.open(self.proxy)
        browser.type("#token", Path(self.told(r"token file +(\S+)")).read_text().strip() + "\n")
        browser.await_text("main", "b01")
        self.assertEqual(browser.errors(), [])
