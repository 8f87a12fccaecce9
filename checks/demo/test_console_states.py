"""The console's own files in Chromium, against a coordinator whose answers the test scripts."""

import json
import re
import subprocess
import tempfile
import threading
import unittest
import zipfile
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from browser import Browser
from campus import ROOT, ROUSE, until

FILES = ROOT / "servers/api/src/main/resources/org/rouse/api"
CHARTS = re.search(r"uplot</artifactId>\s*<version>(.*?)<", (ROOT / "pom.xml").read_text())[1]
OPERATOR = {"name": "ann", "roles": ["operator"], "safety": False, "person": False, "owner": "client:ann"}
HOLD = {"device": "b1/fan", "point": "speed", "value": 0, "owner": "smoke", "priority": "safety", "in_force": True,
        "since_us": 1, "until_us": None}


def alarm(number, text):
    return {"kind": "raised", "subject": "nurse", "text": text, "since": None, "id": str(number), "count": 1}


def status(first, second, second_leader="coordinator-1"):
    return {"node": "coordinator-1", "site_version": 1, "coordinators": [], "buildings": [
        {"name": "b1", "leader": "coordinator-1", "alarms": first},
        {"name": "b2", "leader": second_leader, "waiting_for": "no majority", "alarms": second}]}


def page(rows, missing=(), more=False):
    return {"now_us": 2, "rows": rows, "total": len(rows), "more": more, "missing": missing}


class Scripted(SimpleHTTPRequestHandler):
    def __init__(self, *arguments):
        super().__init__(*arguments, directory=FILES)

    def do_GET(self):
        if self.path.startswith("/console/uPlot."):
            self.directory, self.path = self.server.charts, self.path.removeprefix("/console")
        if not self.path.startswith("/v1/"):
            return super().do_GET()
        self.server.awake.wait()
        answer = self.server.answers[self.path[len("/v1/"):].split("?")[0]]
        self.answer(200, answer(self.path) if callable(answer) else answer)

    def do_POST(self):
        self.server.posts.append(json.loads(self.rfile.read(int(self.headers["content-length"]))))
        self.server.order_keys.append(self.headers["rouse-order"])
        self.server.posts_end.wait()
        self.answer(*self.server.reply(self.server.posts[-1]))

    def answer(self, code, content):
        self.send_response(code)
        self.end_headers()
        self.wfile.write(json.dumps(content).encode())

    def log_message(self, *_):
        pass


class ScriptedCase(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        cls.addClassCleanup(scratch.cleanup)
        subprocess.run([ROUSE, "--version"], stdout=subprocess.DEVNULL, check=True)
        with zipfile.ZipFile(next(ROOT.glob(f"target/builds/*/*uplot-{CHARTS}.jar"))) as jar:
            jar.extractall(scratch.name)
        cls.charts = f"{scratch.name}/META-INF/resources/webjars/uplot/{CHARTS}/dist"
        cls.browser = Browser(Path(scratch.name))
        cls.addClassCleanup(cls.browser.close)

    def setUp(self):
        self.server = server = ThreadingHTTPServer(("127.0.0.1", 0), Scripted)
        server.handle_error = lambda *_: None  # The browser hangs up on a request that it has given up.
        server.awake, server.posts_end, server.posts = threading.Event(), threading.Event(), []
        server.answers = {"status": status([], [alarm(2, "bed two")]), "actions": {"actions": []}, "holds": page([HOLD]),
                          "me": OPERATOR, "sign-in": {"available": False}}
        server.charts, server.reply = self.charts, lambda body: (200, {})
        server.order_keys = []
        server.awake.set()
        threading.Thread(target=server.serve_forever).start()
        for step in server.server_close, server.shutdown, server.awake.set, server.posts_end.set:
            self.addCleanup(step)

    def show(self, name, text):
        self.browser.open(f"http://127.0.0.1:{self.server.server_port}/console/#{name}")
        self.browser.type("#token", "token\n")
        self.browser.await_text("#page", text)

    def stop_the_pages_clock(self):
        self.browser.evaluate("void (at => { performance.now = () => at; })(performance.now())")


class ConsoleStatesTest(ScriptedCase):
    def test_a_drive_that_stands_elsewhere_is_shown_beside_its_command(self):
        fan = {"name": "b1/fan", "cell": "b1/gw", "health": "override", "locks": 0, "pending": 0, "sampled_us": 1, "holds": [],
               "tuples": [["speed", 20], ["run", True]], "outputs": [["speed", 80], ["run", True]],
               "standing": [["speed", 0], ["run", True]]}
        self.server.answers["devices"] = page([fan])
        self.show("devices", r'\("speed", 0\) but commanded \("speed", 80\) \("run", true\)')

    def test_a_safety_hold_has_a_release_only_where_the_token_may_use_safety(self):
        self.server.answers["me"] = OPERATOR | {"safety": True, "safety_zones": ["b2"]}
        self.server.answers["holds"] = page([HOLD, HOLD | {"device": "B2/fan"}])
        self.show("holds", "B2/fan")
        self.assertEqual(["Release" in row for row in self.browser.texts("#page tr") if "/fan" in row], [False, True])

    def test_a_building_beyond_a_cut_line_is_not_called_leaderless(self):
        self.server.answers["status"]["buildings"] = [{"name": "b1", "leader": None, "out_of_reach": True, "alarms": []}]
        self.show("points", r"b1\s+out-of-reach")

    def test_a_string_cannot_reorder_the_numbers_after_it(self):
        self.server.answers["devices"] = page([{
            "name": "b1/sign", "cell": "b1/gw", "health": "ok", "locks": 0, "pending": 0, "sampled_us": 1, "holds": [], "outputs": [],
            "tuples": [["\u05d7\u05d3\u05e8", 12, 34], ["a\u202e", 56], ["b", 78]]}])
        self.show("devices", "78")

        self.assertEqual(self.browser.evaluate(r"""(text => [...text.data.matchAll(/\d/g)].map(({0: digit, index}) => {
            const range = new Range();
            range.setStart(text, index);
            range.setEnd(text, index + 1);
            return {digit, box: range.getBoundingClientRect()};
          }).sort((a, b) => Math.round((a.box.top - b.box.top) / 10) || a.box.left - b.box.left).map(one => one.digit).join('')
        )(document.querySelector('td.code').firstChild)"""), "12345678")

    def test_a_search_finds_each_alarm_of_a_shelving(self):
        shelving = {"id": "1", "kind": "raised", "subject": "nurse", "by": "bob", "until": None, "why": "drill"}
        self.server.answers["status"] = status([alarm(number, text) | {"shelved": shelving} for number, text in [(1, "bed one"), (3, "bed six")]], [])
        self.server.answers["status"]["buildings"][0]["shelvings"] = [shelving]
        self.show("alarms?search=six", "(?s)Shelved.*bed six")

    def test_all_tries_of_a_shelving_bear_one_order_key_and_those_of_its_end_another(self):
        self.server.posts_end.set()
        self.server.reply = lambda body: (503, {"message": "lost"}) if len(self.server.posts) % 2 else (200, {})
        self.show("alarms", "bed two")
        self.browser.enter("button[aria-label^='Shelve']")
        self.browser.await_text("dialog", "Shelve")
        self.browser.type("dialog [name=why]", "drill\n")
        until("the second try", lambda: len(self.server.order_keys) == 2)

        shelving = {"id": "2", "kind": "raised", "subject": "nurse", "by": "ann", "until": None, "why": "drill"}
        self.server.answers["status"]["buildings"][1] |= {"shelvings": [shelving], "alarms": [alarm(2, "bed two") | {"shelved": shelving}]}
        self.browser.enter("button[aria-label^='Unshelve']")
        until("the fourth try", lambda: len(self.server.order_keys) == 4)

        first, _, second, _ = self.server.order_keys
        self.assertEqual(self.server.order_keys, [first, first, second, second])
        self.assertEqual(len({first, second} - {None}), 2)

    def test_a_devices_commits_from_before_its_leader_are_listed_with_their_lines(self):
        commit = {"txn": "b1.1.1", "key": "k", "outcome": "committed", "decided": "2027-01-05T03:00:00Z",
                  "ops": [{"op": "put", "bag": "b1/fan", "tuple": ["speed", 80]}]}
        self.server.answers |= {"timelines": page([]), "history": {"decisions": [commit], "before": 0}}
        self.show("transactions?search=b1/fan", r'put b1/fan \("speed", 80\)')

    def test_a_role_on_part_of_a_building_is_not_told_that_there_are_no_cells(self):
        self.server.answers |= {"me": OPERATOR | {"roles": ["operator@b1/ward"]}, "cells": page([])}
        self.show("cells", "No cell is yours to see")

    def test_a_role_on_part_of_a_building_is_not_told_that_nothing_has_aborted(self):
        counts = dict.fromkeys(["devices", "joined", "cells", "cells_served", "rules", "undecided", "pending", "committed", "aborted"], 0)
        for building in self.server.answers["status"]["buildings"]:
            building |= counts | {"health": {"ok": 0}, "members": []}
        self.server.answers["status"]["failures_to_spare"] = 0
        self.server.answers |= {
            "me": OPERATOR | {"roles": ["operator@b1/ward"]}, "cells": page([]), "timelines": page([]),
            "waits": page([]) | {"new_leaders": [], "intervals": [], "aborted": 0, "committed": 0, "p50_ms": None, "p99_ms": None}}
        self.show("health", r"not yours to see\s+waits and aborts")

    def test_on_a_phone_a_tap_does_not_acknowledge_an_alarm_that_has_just_slid_under_it(self):
        self.browser.emulate("setDeviceMetricsOverride", width=390, height=844, deviceScaleFactor=1, mobile=True)
        self.addCleanup(self.browser.emulate, "clearDeviceMetricsOverride")
        self.show("alarms", "bed two")
        self.stop_the_pages_clock()
        self.server.answers["status"] = status([alarm(1, "bed one")], [alarm(2, "bed two")])
        self.browser.await_text(".alarms", "(?s)bed one.*bed two")

        self.browser.evaluate("document.querySelector('[data-building=b1]').click()")
        self.browser.await_text("#trouble", "nothing was done")
        self.browser.evaluate("document.querySelector('[data-building=b2]').click()")
        self.assertEqual(until("a post", lambda: self.server.posts), [{"building": "b2", "id": "2"}])

    def test_a_press_does_not_acknowledge_an_alarm_that_a_search_has_just_put_in_its_place(self):
        self.server.answers["status"] = status([alarm(1, "bed one")], [alarm(2, "bed two")])
        self.show("alarms", "bed two")
        self.stop_the_pages_clock()
        self.browser.type("#search", "two")
        until("the search", lambda: len(self.browser.texts(".alarms tbody tr")) == 1)

        self.browser.evaluate("document.querySelector('[data-building=b2]').click()")
        self.browser.await_text("#trouble", "nothing was done")
        self.assertEqual(self.server.posts, [])

    def test_an_acknowledgement_that_has_no_answer_is_not_shown_as_done(self):
        self.show("alarms", "bed two")
        self.browser.click("[data-action=acknowledge]")
        until("a post", lambda: self.server.posts)
        self.server.answers["status"] = status([], [], second_leader=None)
        self.browser.await_text(".alarms", "leaderless")

        self.assertEqual(self.browser.texts(".alarms button"), ["Unknown"])

    def test_an_alarm_that_a_search_leaves_out_is_not_called_gone(self):
        self.server.answers["status"] = status([alarm(1, "bed one")], [alarm(2, "bed two")])
        self.show("alarms", "bed two")
        self.browser.mouse("[data-building=b1]")
        self.browser.type("#search", "two")
        until("the search", lambda: self.browser.texts(".alarms [data-action]") == ["Acknowledge", "Shelve"])

        self.assertEqual(self.browser.texts(".alarms button"), ["Acknowledge", "Shelve"])

    def test_a_released_hold_under_the_pointer_is_not_in_force(self):
        self.show("holds", "in force")
        self.browser.mouse("tbody tr")
        self.server.answers["holds"] = page([])
        self.browser.await_text("tr.gone", "smoke")

        self.assertNotIn("in force", self.browser.texts("tbody")[0])

    def test_a_hold_shows_every_digit_of_its_value(self):
        self.server.answers["holds"] = page([{**HOLD, "value": 12345678901234567891}])
        self.show("holds", "in force")

        self.assertIn("12345678901234567891", self.browser.texts("tbody")[0])

    def test_with_no_leader_a_page_does_not_say_that_nothing_is_held(self):
        self.server.answers["holds"] = page([], missing=["b1"])
        self.show("holds", "No leader answered")

        self.assertNotIn("Nothing is held", self.browser.texts("#page")[0])

    def test_changing_tabs_does_not_put_off_the_news_that_the_coordinator_is_silent(self):
        self.show("holds", "in force")
        self.server.awake.clear()

        def change_tabs():
            self.browser.evaluate("location.hash = location.hash === '#holds' ? '#alarms' : '#holds'")
            return "does not answer" in "".join(self.browser.texts("#trouble"))
        until("the news", change_tabs)

    def test_a_date_in_a_users_text_is_shown_as_it_was_typed(self):
        typed = "filter due 2031-05-06T07:08:09Z"
        self.server.answers["why"] = {"kind": "transaction", "items": [],
                                      "facts": [f"b1.1.1 aborted at 2030-01-02T03:04:05Z with nok (b1/notes: {typed})."]}
        self.show("why/b1.1.1", "filter due")

        self.assertIn(f"aborted at 2 Jan 2030, 03:04:05 with nok (b1/notes: {typed}).", self.browser.texts("#page")[0])

    def test_a_large_bag_says_how_many_tuples_are_left_out(self):
        self.server.answers["why"] = {"kind": "bag", "facts": [], "items": [
            {"line": "b1/notes", "verdict": None, "tuples": ["(1)"], "more_tuples": 31, "changed_by": None, "held_by": []}]}
        self.show("why/b1/notes", "The bag holds|THE BAG HOLDS")

        self.assertIn("(1) and 31 more", self.browser.texts("#page")[0])

    def test_a_timeline_says_which_buildings_new_leaders_have_forgotten_their_share(self):
        self.server.answers["timelines/b1.1.1"] = {
            "now_us": 9, "missing": [], "new_leaders": ["b2"], "txn": "b1.1.1", "rule": "vent", "outcome": "committed",
            "begun_us": 1, "decided_us": 2, "set_off_us": None, "parts": [], "dropped": [], "superseded": []}
        self.show("timeline/b1.1.1", "began at")

        self.assertIn("The leader of b2 took over", self.browser.texts("#page")[0])

    def test_a_timeline_names_the_parts_that_were_not_applied(self):
        self.server.answers["timelines/b1.1.1"] = {
            "now_us": 9, "missing": [], "new_leaders": [], "txn": "b1.1.1", "rule": "vent", "outcome": "committed", "begun_us": 1,
            "decided_us": 2, "set_off_us": None, "parts": [], "dropped": ["b1/bolt"], "superseded": ["b1/fan"]}
        self.show("timeline/b1.1.1", "began at")

        self.assertRegex(self.browser.texts("#page")[0], r"b1/bolt was\s+dropped\s*\. Its part on b1/fan was\s+superseded")

    def test_a_coordinator_that_was_down_is_not_offered_in_place_of_a_silent_one(self):
        self.server.answers["status"]["coordinators"] = [
            {"name": f"coordinator-{number}", "up": number != 2, "url": f"http://127.0.0.1:{self.server.server_port}"}
            for number in (1, 2, 3)]
        self.show("alarms", "bed two")
        self.server.awake.clear()
        self.browser.await_text("#trouble", "Go on at")

        self.assertEqual(self.browser.texts("#trouble a"), ["coordinator-3"])

    def test_a_coordinator_that_is_cut_off_says_so_and_offers_the_others_until_it_is_back(self):
        self.server.answers["status"] = status([], [], second_leader=None) | {"cut_off": True, "coordinators": [
            {"name": f"coordinator-{number}", "up": number == 1, "url": f"http://127.0.0.1:{self.server.server_port}"}
            for number in (1, 2, 3)]}
        self.show("holds", "in force")
        self.browser.await_text("#trouble", "cut off.* coordinator-2 coordinator-3")

        self.server.answers["status"] = status([], [])
        until("the warning to go", lambda: self.browser.evaluate("document.querySelector('#trouble').hidden"))

    def test_a_search_finds_the_history_of_a_building_that_the_site_no_longer_has(self):
        self.server.answers["status"]["former_buildings"] = ["old"]
        self.server.answers["timelines"] = page([]) | {"new_leaders": []}
        self.server.answers["history"] = {"before": 0, "decisions": [
            {"txn": "old.1.1", "decided": "2030-01-02T03:04:05Z", "rule": "vent", "outcome": "committed"}]}

        self.show("transactions?search=old/fan", "old.1.1")

    def test_a_search_finds_a_commit_in_the_history_of_another_building_than_its_devices(self):
        commit = {"txn": "b2.1.1", "decided": "2030-01-02T03:04:05Z", "rule": "vent", "outcome": "committed"}
        self.server.answers["timelines"] = page([]) | {"new_leaders": ["b2"]}
        self.server.answers["history"] = lambda path: {"before": 0, "decisions": [commit] if "building=b2" in path else []}

        self.show("transactions?search=b1/fan", "b2.1.1")

    def test_a_coordinator_that_is_cut_off_shows_no_counts_of_nothing_and_keeps_its_links(self):
        other = {"name": "coordinator-2", "up": True, "url": "http://127.0.0.1:1", "leads": 0, "replicas": 0}
        self.server.answers["status"] = status([], []) | {"coordinators": [other]}
        self.show("holds", "b1/fan")
        leaderless = [{"name": name, "leader": None, "waiting_for": "no majority"} for name in ("b1", "b2")]
        blind = page([], missing=["b1", "b2"]) | {"new_leaders": []}
        self.server.answers |= {
            "status": status([], []) | {"cut_off": True, "failures_to_spare": 0, "buildings": leaderless,
                                        "coordinators": [other | {"up": False, "url": None}]},
            "cells": blind, "timelines": blind,
            "waits": blind | {"intervals": [], "aborted": 0, "committed": 0, "p50_ms": None, "p99_ms": None}}

        self.browser.evaluate("location.hash = '#health'")
        self.browser.await_text("#page", "Busiest cells")
        self.assertNotRegex(self.browser.texts("#page")[0], "has no cells|aborted of 0")
        self.browser.await_text("#trouble", "cut off.*Go on at coordinator-2")

    def test_a_long_list_of_alarms_keeps_a_dead_gateway_and_the_newest(self):
        raised = [alarm(number, f"bed {number}.") | {"since": f"2030-01-02T03:{number // 60:02}:{number % 60:02}Z"}
                  for number in range(1, 251)]
        dead = alarm("c1", "no gateway serves this cell") | {"kind": "unserved", "clears_itself": True, "since": "2029-01-01T00:00:00Z"}
        self.server.answers["status"] = status(raised, [dead])

        self.show("alarms", r"(?s)no gateway serves this cell.*bed 250\..*bed 52\..*200 of 251")

    def test_an_acknowledged_alarm_whose_cause_lasts_stays_and_says_who_acknowledged_it(self):
        marked = {"acknowledged": True, "acknowledged_by": "ann", "acknowledged_at": "2030-01-02T03:04:05Z"}
        self.server.answers["status"] = status([alarm(1, "too warm") | marked], [])

        self.show("alarms", r"(?s)too warm.*Acknowledged by ann")
        self.assertEqual(self.browser.texts(".alarms [data-action]"), ["Shelve"])

    def test_an_alarm_that_a_restore_opens_again_can_be_acknowledged_again(self):
        self.server.posts_end.set()
        self.show("alarms", "bed two")

        def press():
            self.browser.evaluate("document.querySelector('[data-building=b2]').click()")
            return len(self.server.posts) >= 2
        until("a second post", press)
