"""A site whose line is down serves its own people, and nobody else waits for it."""

import json
import shutil
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from browser import Browser
from campus import DemoCase, until


class SitesTest(DemoCase):
    demo_options = ("--sites",)

    @classmethod
    def install(cls):
        return super().install()[0], {"stdin": subprocess.PIPE}

    def setUp(self):
        servers = self.cluster[1].split(",")
        self.centre, self.north = servers[:3], servers[3:6]

    def at(self, servers, *arguments):
        done = subprocess.run([self.launcher, *arguments, "--server", ",".join(servers), *self.cluster[2:], "--patience", "60"],
                              capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    def expect(self, code, words, servers, *arguments):
        got, said = self.at(servers, *arguments)
        self.assertRegex(said, words)
        self.assertEqual(got, code, said)

    def line(self, state):
        self.demo.process.stdin.write(f"{state} north\n".encode())
        self.demo.process.stdin.flush()

    def look_at_the_console(self):
        browser = Browser(self.scratch)
        try:
            browser.open(self.north[0] + "/console/#alarms")
            browser.type("#token", Path(self.told(r"token file +(\S+)")).read_text().strip() + "\n")
            browser.await_text("#trouble", "cannot reach the site south")
            browser.await_text(".alarms", "out-of-reach")
            browser.click("nav a[href='#devices']")
            browser.await_text("#page", "b01/c01/lab-2/fan")
        finally:
            browser.close()

    def test_a_site_works_alone_and_catches_up(self):
        self.line("up")
        secret = self.rouse("token", "create", "bob", "--role", "operator")["secret"]
        until("north to know the token", lambda: all(status(server, secret)[0] == 200 for server in self.north))
        site = self.scratch / "site"
        shutil.copytree(self.told(r"^  site +(\S+)"), site)
        (site / "rules/more.rules").write_text("bag b01/more\nbag b02/more\n")
        self.line("down")
        for server in self.centre + self.north:
            until("the cut to show", lambda: any(row["out_of_reach"] for row in status(server, secret)[1]["buildings"]))

        self.expect(0, "committed", self.north, "txn", 'put b01/c01/lab-2/fan ("speed", 51)', 'put b02/notes ("from north")', "--key", "alone")
        self.expect(0, "committed", self.north, "outcome", "alone")
        self.expect(0, "speed", self.north, "why", "b01/c01/lab-2/fan")
        self.expect(0, "1 rule disabled", self.north, "disable", "settle:b01/c01/lab-2", "--for", "1m")
        self.expect(1, "holds for 4 of its rules", self.north, "disable", "settle", "--for", "1s")
        self.expect(1, r"(?s)alone.*cannot be reached: \(catalog\), b02", self.north, "history")
        self.expect(1, r"(?s)south +0/3, OUT OF REACH.*ALARM out-of-reach south", self.north, "status")
        self.look_at_the_console()
        self.expect(1, "the catalog is kept at the data centres", self.north, "apply", str(site))
        self.expect(1, "in force everywhere but at the site north", self.centre, "apply", str(site))
        self.expect(0, "committed", self.centre, "txn", "put b02/more (1)")
        self.expect(1, "bob is revoked at the site north", self.north, "token", "revoke", "bob")
        until("north to refuse the token", lambda: all(status(server, secret)[0] == 401 for server in self.north))
        self.assertEqual(status(self.centre[0], secret)[0], 200)

        self.line("up")
        until("the revocation to reach the data centres", lambda: status(self.centre[0], secret)[0] == 401)
        until("the edit to reach north", lambda: self.at(self.north, "txn", "put b01/more (1)")[0] == 0)
        until("the put to reach south", lambda: "from north" in self.at(self.centre, "rd", "b02/notes")[1])


def status(server, secret):
    request = urllib.request.Request(f"{server}/v1/status", headers={"Authorization": f"Bearer {secret}"})
    try:
        with urllib.request.urlopen(request, timeout=30) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return refusal.code, {"buildings": []}
