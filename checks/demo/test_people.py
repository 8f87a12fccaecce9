"""Scopes, expiry and sign-in on real processes, judged by access.py, and with npm's oidc-provider as the directory."""

import itertools
import json
import os
import random
import re
import subprocess
import time
import urllib.error
import urllib.request
from urllib.parse import quote

from access import Access
from browser import LOOPBACK
from by_hand import ClusterCase, kill, type_in
from campus import PATIENCE_S, ROOT, until
from ports import free_port

ROOMS = ["b03/f1", "b03/f10", "b030/f1", "b04/f1"]
BUILDINGS = ["b03", "b030", "b04"]
DEVICES = sorted(f"{room}/{device}" for room in ROOMS for device in ("fan", "smoke"))
# Each room's values are its own, so an answer that has one has told of that room.
MARKS = {room: f"7{number}.25" for number, room in enumerate(ROOMS)}
SITE = {
    "gateways.csv": "gateway\n" + "".join(f"gw-{number}\n" for number in range(3)),
    "devices.csv": "device,gateway,wake_period_s,on_demand\n" + "".join(
        f"{device},gw-{BUILDINGS.index(device.split('/')[0])},5,yes\n" for device in DEVICES),
    "points.csv": "device,point,role,type,initial\n" + "".join(
        f"{room}/fan,speed,actuator,number,{MARKS[room]}\n{room}/smoke,alarm,sensor,boolean,false\n" for room in ROOMS),
    "rules/a.rules": "".join(f"bag {room}/log holds ({mark})\nsetpoint {room}/cooling holds {mark} in 0..100 \"%\"\n" for room, mark in MARKS.items()) + """
rule smoke for room in */*; when; rd {room}/smoke ("alarm", true); do; put {room}/log ("smoke"); alarm "smoke in {room}"; end
rule across; when; rd b03/f1/smoke ("alarm", true); rd b03/f10/log (_); do; put b030/f1/log ("across"); end
""",
}
SEEDS = int(os.environ.get("ROUSE_ACCESS_SEEDS", 12))


def building(name):
    return name.split("/")[0]


def events(stream):
    """An idle stream sends comments for ever, so this ends it when patience does."""
    deadline = time.monotonic() + PATIENCE_S
    timely = itertools.takewhile(lambda line: time.monotonic() < deadline, stream)
    lines = (line.decode().rstrip("\n").partition(": ")[2] for line in timely if line[:1].isalpha())
    return ((event, json.loads(data), place) for event, data, place in zip(lines, lines, lines))


class ThreeBuildings(ClusterCase):
    def start_campus(self, site=SITE):
        self.write_site(site)
        self.issue(3)
        self.coordinators = {number: self.start_coordinator(number) for number in self.apis}
        self.rouse("apply", "site")
        self.start_gateways()
        self.devices = self.start_devices()
        self.await_joined(len(DEVICES))
        self.admin = (self.folder / "credentials/client/token").read_text().strip()
        self.numbers = itertools.count()

    def open(self, secret, path, body=None, node=1, **headers):
        headers |= {"Authorization": f"Bearer {secret}"} if secret else {}
        request = urllib.request.Request(f"http://{self.apis[node]}{path}", None if body is None else json.dumps(body).encode(), headers)
        try:
            return LOOPBACK.open(request, timeout=120)
        except urllib.error.HTTPError as refusal:
            return refusal

    def ask_once(self, *request, **options):
        with self.open(*request, **options) as answer:
            text = answer.read().decode()
            return answer.status, json.loads(text) if text.startswith("{") else text

    def ask(self, *request, **options):
        """The first answer that does not say to ask again."""
        def settled():
            status, answer = self.ask_once(*request, **options)
            return status not in (202, 503) and not (isinstance(answer, dict) and answer.get("missing")) and (status, answer)
        return until(f"an answer to {request[1]}", settled)

    def token(self, *roles, **more):
        status, made = self.ask(self.admin, "/v1/tokens", {"name": f"t{next(self.numbers)}", "roles": roles, **more})
        self.assertEqual(status, 201, made)
        return made["secret"]

    def run_lines(self, secret, lines, node=1, **more):
        return self.ask(secret, "/v1/transactions", {"key": f"k{next(self.numbers)}", "lines": lines, "why": "a test", "deadline_ms": 20_000, **more}, node)

    def commit(self, secret, lines, **more):
        def committed():
            status, answer = self.run_lines(secret, lines, **more)
            self.assertTrue(status == 200 and answer["reason"] not in ("invalid", "nok"), answer)
            return answer["outcome"] == "committed" and answer
        return until(f"a commit of {lines}", committed)

    def alarms(self, secret):
        return {alarm["subject"]: alarm["id"] for one in self.ask(secret, "/v1/status")[1]["buildings"]
                for alarm in one.get("alarms", []) if alarm["kind"] == "raised"}


class ScopeTest(ThreeBuildings):
    def test_drawn_roles_see_and_do_just_what_the_model_allows(self):
        self.start_campus()
        self.make_a_past()
        drawn = [["operator@b03"], ["operator@b03/f1"], ["viewer@b030"], ["viewer", "operator@b03/f1"], ["operator@b03/f1/fan"]]
        for seed in range(SEEDS):
            draw = random.Random(seed)
            drawn.append([f"{draw.choice(['viewer', 'operator'])}@{draw.choice(draw.choice([BUILDINGS, ROOMS, DEVICES]))}"
                          for _ in range(draw.randint(1, 3))])
        secrets = [self.token(*roles) for roles in drawn]
        for check in (self.check_lists, self.check_names, self.check_records, self.check_stream, self.check_orders, self.check_transactions):
            for roles, self.secret in zip(drawn, secrets):
                self.access, self.draw = Access(roles), random.Random(str(roles))
                with self.subTest(check.__name__, roles=roles):
                    check()
        self.check_commands(secrets[1])
        self.check_safety()

    def make_a_past(self):
        """Commits within and between all rooms, and in each an alarm that somebody has shelved."""
        self.past = [self.commit(self.admin, f'put {one}/log ({MARKS[one]})\nput {other}/fan ("speed", {MARKS[other]})')
                     for one in ROOMS for other in ROOMS]
        for room in ROOMS:
            type_in(self.devices, f"{room}/smoke alarm true")
        self.raised = until("every alarm", lambda: len(found := self.alarms(self.admin)) == len(ROOMS) and found)
        for room in ROOMS:
            self.assertEqual(self.ask(self.admin, "/v1/alarms/shelve", self.alarm_of(room) | {"for_ms": 3_600_000})[0], 200)

    def alarm_of(self, room):
        return {"building": building(room), "id": self.raised[f"smoke:{room}"], "why": "a test"}

    def assert_tells_no_more(self, answer):
        text = json.dumps(answer)
        self.assertEqual([name for name in re.findall(r"b0\d+(?:/\w+)+", text) if not self.access.knows_of(name) and "/health" not in name], [], text)
        self.assertEqual([room for room in ROOMS if re.search(rf"(?<![\d.]){re.escape(MARKS[room])}\b", text) and not self.access.knows_of(room)], [], text)

    def get(self, path, allowed=True, body=None):
        status, answer = self.ask(self.secret, path, body)
        self.assertEqual(status, 200 if allowed else 403, f"{path} {body}: {answer}")
        if allowed:
            self.assert_tells_no_more(answer)
        return answer

    def column(self, path, field):
        return sorted(row[field] for row in self.get(path)["rows"])

    def visible_past(self, audit=False):
        return [one for one in self.past if self.access.sees_record(one["building"], [op["bag"] for op in one["ops"]], audit)]

    def assert_has_the_visible_past(self, decisions, audit=False):
        keys = {one["key"] for one in self.past}
        self.assertCountEqual([(one["key"], one["ops"]) for one in decisions if one.get("key") in keys],
                              [(one["key"], [op for op in one["ops"] if self.access.sees(op["bag"])]) for one in self.visible_past(audit)])

    def check_lists(self):
        sees = self.access.sees
        devices, rooms = list(filter(sees, DEVICES)), list(filter(sees, ROOMS))
        self.assertEqual(self.column("/v1/devices", "name"), devices)
        page = self.get("/v1/devices?limit=1")
        self.assertEqual((page["rows"][0]["name"], page["total"], page["more"]), (devices[0], len(devices), len(devices) > 1))
        self.assertEqual(self.column("/v1/batteries", "device"), devices)
        self.assertEqual(self.column("/v1/points", "device"), devices)
        self.assertEqual(sum(self.column("/v1/zones", "devices")), len(devices))
        self.assertEqual(self.column("/v1/settings", "name"), [f"{room}/cooling" for room in rooms])
        self.assertEqual([rule for rule in self.column("/v1/rules", "name") if rule != "across"],
                         [f"smoke:{room}" for room in ROOMS if sees(f"{room}/smoke")])
        health = self.get("/v1/bags/health")
        self.assertEqual((sorted(entry["tuple"][0] for entry in health["entries"]), health["size"]), (devices, len(devices)))
        self.assertEqual(sorted(set(re.findall(r'device="(.*?)"', self.get("/metrics/points")))), devices)
        self.assertEqual(sorted(re.findall(r"^b0[^,]+", self.get("/v1/site/versions/1/points")["files"]["points.csv"], re.M)), devices)
        self.assertEqual([one["name"] for one in self.get("/v1/status")["buildings"]], list(filter(self.access.knows_of, BUILDINGS)))
        self.assertEqual(sorted(self.alarms(self.secret)), [f"smoke:{room}" for room in rooms])
        self.assertEqual(len(self.column("/v1/cells", "name")), len(list(filter(sees, BUILDINGS))))
        for path in ("/v1/locks", "/v1/links", "/v1/waits", "/v1/holds", "/v1/bags/clock", "/v1/me"):
            self.get(path)
        for path in ("/metrics", "/v1/site/versions"):
            self.get(path, sees(""))
        for path in ("/v1/site/versions/1", "/v1/backup", "/v1/tokens", "/v1/certificates", "/v1/bags?building=b03"):
            self.get(path, False)

    def check_names(self):
        for device in DEVICES:
            for path in ("/v1/bags/", "/v1/why?name=", "/v1/trends?since=2020-01-01T00:00:00Z&name="):
                self.get(path + device, self.access.sees(device))
        for room in ROOMS:
            self.get(f"/v1/trends?since=2020-01-01T00:00:00Z&name={room}/fan.speed", self.access.sees(f"{room}/fan"))
            self.get(f"/v1/audit?name={room}", self.access.knows_of(room))
            if self.access.sees(room):
                self.get(f"/v1/why?name=smoke:{room}")
                self.assert_tells_no_more(self.ask(self.secret, f"/v1/bags/{room}/0/log"))
                self.assert_tells_no_more(self.run_lines(self.secret, f"put {room}/0/log (1)"))
        for name in ("across", "smoke", *(one["txn"] for one in self.past)):
            self.assert_tells_no_more(self.ask(self.secret, f"/v1/why?name={name}"))
        for name, path in itertools.product(BUILDINGS, ("/v1/devices", "/v1/audit", "/v1/actions", "/v1/history", "/metrics/points")):
            self.get(f"{path}?building={name}", self.access.knows_of(name))

    def check_records(self):
        rules = [f"smoke:{room}" for room in ROOMS if self.access.sees(room)]
        self.assert_has_the_visible_past([one for name in filter(self.access.knows_of, BUILDINGS)
                                          for one in self.get(f"/v1/history?building={name}&limit=1000")["decisions"]])
        audit = self.get("/v1/audit?limit=1000")["records"]
        self.assert_has_the_visible_past([record["decision"] for record in audit if "decision" in record], audit=True)
        self.assertEqual(sorted({record["alarm"]["subject"] for record in audit if record.get("alarm", {}).get("kind") == "raised"}), rules)
        self.assertEqual(any(record["building"] is None for record in audit), self.access.sees(""))
        actions = self.get("/v1/actions?limit=1000")["actions"]
        self.assertEqual(sorted(action["subject"] for action in actions if action["action"] == "shelve"), rules)
        self.assertEqual(any(action["building"] is None for action in actions), self.access.sees(""))
        answers = [self.ask(self.secret, f"/v1/transactions?key={one['key']}")[1] for one in self.past]
        self.assert_has_the_visible_past(answers)
        self.assert_tells_no_more([answers, [self.ask(self.secret, f"/v1/timelines/{one['txn']}") for one in self.past]])
        hidden = {one["txn"] for one in self.past if one not in self.visible_past()}
        self.assertEqual(hidden & set(self.column("/v1/timelines?limit=1000", "txn")), set())

    def check_stream(self):
        """It reconnects after every outcome, since hidden ones must not shift the ids."""
        last = {one["building"]: one["key"] for one in self.visible_past()}
        place, seen = ",".join(f"{name}=0" for name in BUILDINGS), []
        while not set(last.values()) <= {one.get("key") for one in seen}:
            with self.open(self.secret, "/v1/outcomes", **{"Last-Event-ID": place}) as stream:
                outcome, place = next((data, place) for event, data, place in events(stream) if event == "outcome")
            seen.append(outcome)
        self.assert_has_the_visible_past(seen)
        self.assert_tells_no_more(seen)

    def check_orders(self):
        for room in ROOMS:
            allowed = self.access.has("operator", room)
            self.get("/v1/alarms/acknowledge", allowed, self.alarm_of(room))
            self.get("/v1/alarms/unshelve", allowed, self.alarm_of(room))
            self.get("/v1/alarms/shelve", allowed, self.alarm_of(room) | {"for_ms": 3_600_000})
            self.get("/v1/settings", allowed, {"key": f"k{next(self.numbers)}", "name": f"{room}/cooling", "value": 20, "why": "a test"})
            status, _ = self.ask(self.secret, "/v1/devices/hand-back", {"device": f"{room}/fan"})
            self.assertEqual(status != 403, self.access.has("operator", f"{room}/fan"))

    def check_transactions(self):
        kinds = [("rd", "{}/log", "rd {} (_)"), ("none", "{}/log", "none {} (0)"), ("put", "{}/log", "put {} (1)"), ("drop", "{}/log", "drop {} (1)"),
                 ("none", "{}/fan", 'none health ("{}", "fault")'), ("put", "{}/no*", 'put {} ("speed", 1)'), ("put", "{}*/no", 'put {} ("speed", 1)'),
                 ("put", "b03*/f1/no", 'put {} ("speed", 1)'), ("hold", "{}/no", 'hold {} ("speed", 1)'), ("release", "{}/no", 'release {} ("speed")')]
        for _ in range(40):
            drawn = [(verb, bag.format(self.draw.choice(ROOMS)), text) for verb, bag, text in self.draw.sample(kinds, self.draw.randint(1, 2))]
            self.get("/v1/transactions", self.access.may_run([line[:2] for line in drawn]),
                     {"key": f"k{next(self.numbers)}", "lines": "\n".join(text.format(bag) for _, bag, text in drawn)})

    def check_commands(self, secret):
        self.access = Access(["operator@b03/f1"])
        for command in ("status", "alarms", "history", "audit", "holds", "settings", "batteries", "trend b03/f1/fan.speed", "why b03/f1/fan"):
            with self.subTest(command):
                answer = self.rouse(*command.split(), "--token", secret)
                self.assertNotIn("error", answer)
                self.assert_tells_no_more(answer)

    def check_safety(self):
        secret = self.token("safety@b03", "operator@b04")
        self.assertEqual([self.run_lines(secret, f"put {name}/f1/log (1)", priority="safety")[0] for name in BUILDINGS], [200, 403, 403])


class SignInTest(ThreeBuildings):
    def start_provider(self):
        folder = ROOT / "checks/demo/provider"
        if not (folder / "node_modules").exists():
            subprocess.run(["npm", "install", "--no-audit", "--no-fund", "--ignore-scripts"], cwd=folder, check=True, capture_output=True)
        self.port, self.login_port = free_port(), free_port()
        self.console = f"http://{self.apis[1]}/console/"
        self.provider = self.start("provider", "node", folder / "provider.js", str(self.port), self.console, f"http://127.0.0.1:{self.login_port}/")
        self.provider.printed("listening")
        self.configure()

    def configure(self, client="client_id: rouse\nclient_secret: 0123"):
        for number in self.apis:
            file = self.folder / f"credentials/coordinator-{number}/sign-in.yaml"
            file.touch(0o600)
            file.write_text(f"issuer: http://127.0.0.1:{self.port}\n{client}\ngroups:\n  ward: operator@b03\n  visitors: [viewer@b04]\n  admins: admin\n")

    def visit_provider(self, login):
        """What a browser would bring back, as the body that finishes the sign-in."""
        status, begun = self.ask_once(None, "/v1/sign-in/start", {"redirect_uri": self.console})
        self.assertEqual(status, 200, begun)
        return self.follow(begun, login)

    def follow(self, begun, login):
        browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
        with browser.open(begun["url"]) as form, browser.open(f"{form.url}?login={quote(login)}") as back:
            return {"redirect_uri": self.console, "verifier": begun.get("verifier"), "response": back.url}

    def finish(self, body):
        return self.ask(None, "/v1/sign-in/finish", body, node=2)

    def sign_in(self, login):
        status, session = self.finish(self.visit_provider(login))
        self.assertEqual(status, 201, session)
        return session["secret"]

    def test_people_sign_in_own_their_holds_and_outlast_the_provider_and_a_coordinator(self):
        self.start_campus()
        self.assertEqual(self.ask(None, "/v1/sign-in"), (200, {"available": False}))
        self.start_provider()
        for check in (self.check_refusals, self.check_holds, self.check_namesakes, self.check_endings, self.check_command_line, self.check_outage):
            with self.subTest(check.__name__):
                check()

    def check_refusals(self):
        used, other = self.visit_provider("ann+ward"), self.visit_provider("ann+ward")
        self.assertEqual(self.finish(used)[0], 201)
        begun = self.ask(None, "/v1/sign-in/start", {"redirect_uri": self.console})[1]
        others_code = re.sub(r"code=[^&]+", re.search(r"code=[^&]+", other["response"])[0], used["response"])
        for body, why in [(used, "invalid_grant"),
                          (other | {"verifier": used["verifier"]}, "another sign-in"),
                          (used | {"response": others_code}, "invalid_grant"),
                          (self.follow(begun | {"url": begun["url"].replace("nonce=", "nonce=0")}, "ann+ward"), "nonce"),
                          (self.visit_provider("forged"), "signature"),
                          (self.visit_provider("eve+canteen"), "no group that has a role")]:
            status, answer = self.finish(body)
            self.assertEqual((status, why in answer.get("message", "")), (403, True), answer)
        self.assertIn("the token admin has that name", self.finish(self.visit_provider("admin+ward"))[1]["message"])

    def check_holds(self):
        ann, bob = self.sign_in("ann@example.org+ward+visitors"), self.sign_in("bob+ward")
        self.assertEqual(self.ask(ann, "/v1/me")[1]["roles"], ["operator@b03", "viewer@b04"])

        def owners(secret=ann):
            return sorted(row["owner"] for row in self.ask(secret, "/v1/holds")[1]["rows"])
        for secret in (ann, bob, self.admin):
            self.commit(secret, 'hold b03/f1/fan ("speed", 10)')
        self.assertEqual(owners(), ["client", "client:ann:example.org", "client:bob"])
        self.assertEqual(owners(self.token("viewer@b03/f10")), [])
        self.commit(bob, 'release b03/f1/fan ("speed")')
        self.assertEqual(owners(), ["client", "client:ann:example.org"])
        self.assertEqual(self.run_lines(bob, 'hold b03/f1/fan ("speed", 5) as client:ann:example.org')[0], 403)
        self.commit(bob, 'release b03/f1/fan ("speed") as client:ann:example.org')
        self.assertEqual(owners(), ["client"])
        records = self.ask(self.admin, "/v1/audit?name=ann@example.org")[1]["records"]
        self.assertEqual((records[0]["action"]["action"], records[-1]["decision"]["by"]), ("sign-in", "ann@example.org"))

    def check_namesakes(self):
        """The provider's subject is the whole login, so these are two people with one preferred_username."""
        first = self.sign_in("flo+ward")
        self.commit(first, 'hold b03/f1/fan ("speed", 0)')
        self.ask(first, "/v1/sign-out", {})
        second = self.sign_in("flo+ward+visitors")
        self.assertRegex(self.ask(second, "/v1/me")[1]["name"], "^flo-[0-9a-f]{8}$")
        self.commit(second, 'release b03/f1/fan ("speed")')
        for secret in (second, self.admin):
            self.assertEqual(self.run_lines(secret, 'hold b03/f1/fan ("speed", 5) as client:flo')[0], 403)
        self.assertEqual([(row["owner"], row["value"]) for row in self.ask(second, "/v1/holds?search=flo")[1]["rows"]], [("client:flo", 0)])
        self.commit(self.sign_in("flo+ward"), 'release b03/f1/fan ("speed")')
        self.assertEqual(self.ask(second, "/v1/holds?search=flo")[1]["rows"], [])

    def check_endings(self):
        first, second, third = (self.sign_in("cy+ward") for _ in range(3))
        self.assert_stream_ends(first, "revoked", lambda: self.ask(first, "/v1/sign-out", {}))
        self.assert_stream_ends(second, "revoked", lambda: self.rouse("token", "revoke", "cy"))
        self.assertEqual(self.ask(third, "/v1/me")[0], 401)
        self.configure("client_id: public\nsession: 8s")
        try:
            brief = self.rouse("token", "create", "brief", "--role", "admin", "--expires", "8s")["secret"]
            self.assertIn("last admin token", self.run_rouse("token", "revoke", "admin").stderr)
            self.assert_stream_ends(self.sign_in("di+ward"), "expired", lambda: None)
            self.assertIn("this token expired", self.ask(brief, "/v1/tokens")[1]["message"])
        finally:
            self.configure()

    def assert_stream_ends(self, secret, why, cause):
        with self.open(secret, "/v1/outcomes") as stream:
            self.assertEqual(stream.status, 200)
            cause()
            self.assertIn(why, list(events(stream))[-1][1]["message"])
        self.assertEqual({self.run_lines(secret, "put b03/f1/log (1)", node)[0] for node in self.apis}, {401})

    def check_command_line(self):
        login = self.start("login", self.launcher, "login", "--port", str(self.login_port), "--patience", "60")
        self.follow({"url": login.printed(r"^(http\S+)\n")[1]}, "Seán O'Brien+ward")
        login.printed(r"Signed in as Seán_O_Brien-\w{8} \(operator@b03, until ")
        self.assertEqual(self.rouse("put", "b03/f1/log", "(1)")["by"], self.rouse("whoami")["name"])
        self.assertIn("may not operate 'b030/f1/log'", self.run_rouse("txn", "put b03/f1/log (1); put b030/f1/log (1)").stderr)
        token = self.folder / "credentials/client/token"
        aside = token.rename(self.folder / "aside")
        self.start("webhook", self.launcher, "alarms", "--webhook", self.console).printed("client/token")
        aside.rename(token)
        secret = (self.folder / "credentials/client/session").read_text().strip()
        self.rouse("logout")
        self.assertEqual((self.ask(secret, "/v1/me")[0], self.rouse("whoami")["name"]), (401, "admin"))

    def check_outage(self):
        secret = self.sign_in("night+ward")
        kill(self.provider)
        self.assertIn("earlier sign-ins go on working", self.ask_once(None, "/v1/sign-in/start", {"redirect_uri": self.console})[1]["message"])
        leader = until("a leader", lambda: self.ask(secret, "/v1/status")[1]["buildings"][0]["leader"])
        kill(self.coordinators.pop(int(leader[-1])))
        for node in self.coordinators:
            self.assertEqual(self.commit(secret, "put b03/f1/log (1)", node=node)["by"], "night")
            self.assertEqual(self.ask(secret, "/v1/bags/b030/f1/log", node=node)[0], 403)
