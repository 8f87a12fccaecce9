"""The console of a real demo in headless Chromium. With SCREENSHOTS=DIR it saves a picture of each page."""

import os
import re
import signal
from pathlib import Path

from browser import Browser
from campus import DemoCase, NeverCame, until

MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"


class ConsoleTest(DemoCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.browser = Browser(cls.scratch)
        cls.addClassCleanup(cls.browser.close)
        cls.console = cls.told(r"console +(\S+)")
        cls.token_file = cls.told(r"token file +(\S+)")
        cls.token = Path(cls.token_file).read_text().strip()

    def sign_in(self, token):
        self.browser.open(self.console)
        if self.browser.evaluate("sessionStorage.length"):
            self.browser.click("#sign-out")
        self.browser.type("#token", token + "\n")

    def visit(self, page):
        if not self.browser.texts(f"#pages a[href='#{page}']") and self.browser.texts("#more"):
            self.browser.click("#more")
        self.browser.click(f"#pages a[href='#{page}']")
        self.browser.await_text("#title", "(?i)" + page[:4])

    def picture(self, name):
        if folder := os.environ.get("SCREENSHOTS"):
            self.browser.screenshot(Path(folder) / f"{name}.png")

    def setUp(self):
        self.sign_in(self.token)
        self.browser.await_text(".tiles", "coordinators up")

    def tearDown(self):
        self.assertEqual(self.browser.errors(), [])
        asked = self.browser.evaluate("[location.href, ...performance.getEntries().map(entry => entry.name)]")
        self.assertNotIn(self.token, "".join(asked) + self.demo.text())

    def expect_errors(self, pattern):
        self.assertEqual([error for error in self.browser.errors() if not re.search(pattern, error)], [])

    def test_health_charts_the_wait(self):
        self.browser.await_text(".tiles", r"(?s)3 of 3.*\d m?s\s+median wait")
        self.assertTrue(self.browser.texts("#chart .median circle"))
        self.browser.await_text(".tiles", r"1\s+failures to spare")
        self.browser.await_text("h2", "A recent transaction")
        self.browser.await_text(".stack", r"Busiest cells(.|\n)*its gateway\s+\d+\s+\d+%")
        self.picture("health")

    def test_a_held_output_shows_its_hold_and_its_owner(self):
        damper = "b02/c02/lab-2/damper-b"
        self.rouse("txn", f'hold {damper} ("position", 77) for 1h as client:ann')
        self.addCleanup(self.rouse, "holds", "--release", "client:ann")
        self.visit("devices")
        self.browser.await_text("tbody", rf'{damper}.*"position", 77\)\s+client:ann')
        self.visit("holds")
        self.browser.await_text("tbody", rf'{damper}\s+\("position", 77\)\s+client:ann\s+normal\s+in force')
        self.picture("holds")

    def terms(self):
        return [building["term"] for building in self.rouse("status")["buildings"]]

    def under_one_leader(self, check):
        """A leader takes its timelines with it, and leaders are spread after the start and after a freeze.
        That excuses a row that never comes, but not a wrong one."""
        for _ in range(3):
            terms = self.terms()
            try:
                return check(terms)
            except NeverCame:
                if self.terms() == terms:
                    raise
                self.expect_errors("/v1/timelines/.* (404|503)")
        self.fail("the leaders keep changing")

    def test_a_timeline_has_every_device_of_every_building_with_its_steps_in_order(self):
        self.under_one_leader(lambda terms: self.check_timeline(f"{MARKUP} in terms {terms}"))

    def check_timeline(self, key):
        fans = ["b01/c01/lab-2/fan", "b02/c01/lab-2/fan"]
        txn = self.rouse("txn", "--wait", "--key", key, *(f'put {fan} ("speed", 44)' for fan in fans))["txn"]
        self.visit("transactions")
        self.browser.await_text("tbody", re.escape(key))
        self.picture("transactions")
        self.browser.click(f"a[href='#timeline/{txn}']")
        self.browser.await_text("#page", r"(lab-2/fan(\s+[\d,.]+ m?s){5}.*\s*\S*){2}")
        self.assertEqual(self.browser.texts("td:first-child"), fans)
        for row in self.browser.texts("tbody tr"):
            steps = [float(number.replace(",", "")) * (1 if unit == "ms" else 1000)
                     for number, unit in re.findall(r"([\d,.]+) (m?s)", row)]
            self.assertEqual(len(steps), 5)
            self.assertEqual(steps, sorted(steps))
        self.picture("timeline")

    def test_a_commit_whose_devices_are_all_in_another_building_shows_as_committed(self):
        self.under_one_leader(lambda _: self.check_far_commit())

    def check_far_commit(self):
        txn = self.rouse("txn", "--wait", 'none b01/c01/lab-2/state ("x")', 'put b02/c01/lab-2/fan ("speed", 47)')["txn"]
        self.browser.open(f"{self.console}#timeline/{txn}")
        self.browser.await_text("#page", r"(?s)^committed .*b02/c01/lab-2/fan")

    def test_a_rule_leads_to_the_line_that_is_not_met(self):
        self.visit("rules")
        self.browser.await_text("tbody", "settle")
        self.picture("rules")
        self.browser.type("#search", "PURGE b01/c01/lab-2")
        self.browser.await_text("#total", "^1 of 1$")
        self.browser.click("tbody a")
        self.browser.await_text("tbody tr", r"co2.*\s+not met")
        self.picture("why")

    def test_the_device_table_follows_a_change_by_itself(self):
        self.visit("devices")
        self.browser.await_text("tbody", "ppm")
        self.picture("devices")
        self.browser.type("#search", "b02/c02/lab-2/fan")
        self.browser.await_text("#total", "^1 of 1$")
        self.rouse("put", "b02/c02/lab-2/fan", '("speed", 57.123456789012345678)')
        self.browser.await_text("tbody", r'"speed", 57.123456789012345678')

    def test_batteries_name_the_rule_that_drains_them(self):
        self.visit("batteries")
        self.browser.await_text("tbody", r"µA\s+(purge|settle):")
        self.browser.await_text(".note", "estimate")
        self.picture("batteries")
        rows = self.rouse("batteries", "--limit", "1000")["rows"]
        drains = [row["estimated_ua"] for row in rows]
        self.assertEqual(drains, sorted(drains, reverse=True))
        self.assertGreater(drains[0], drains[-1])

    def test_an_alarm_stays_text_and_only_an_operator_can_acknowledge_it(self):
        self.rouse("txn", 'rd b01/c01/lab-2/fan ("speed", _)', f'alarm "{MARKUP}"')
        self.sign_in(self.rouse("token", "create", "wall", "--role", "viewer")["secret"])
        self.visit("alarms")
        self.browser.await_text("tbody", re.escape(MARKUP))
        self.assertEqual(self.browser.texts("#page img, #page b"), [])
        self.assertEqual(self.browser.texts("#page button"), [])
        self.picture("alarms")
        self.sign_in(self.token)
        self.visit("alarms")
        self.browser.click("[data-action=acknowledge]")
        self.browser.await_text(".acknowledged", r"admin\s.*" + re.escape(MARKUP))
        self.assertEqual(self.browser.texts("#page img, #page b"), [])

    def test_a_condition_that_is_acknowledged_stays_listed_with_its_mark_until_it_clears(self):
        self.visit("rules")
        rule = until("a rule", lambda: self.browser.texts("tbody a"))[0]
        self.rouse("disable", rule, "--for", "1h")
        self.browser.evaluate("location.hash = '#alarms?search=disabled'")
        self.browser.click("[data-action=acknowledge]")
        self.browser.await_text(".alarms tbody", "Acknowledged by admin")
        self.picture("acknowledged")
        (alarm,) = [alarm for alarm in self.rouse("alarms")["alarms"] if alarm["kind"] == "disabled"]
        self.assertEqual((alarm["acknowledged_by"], alarm["active"], alarm["clears_itself"]), ("admin", True, True))

        self.rouse("disable", rule, "--for", "0")
        self.assertNotIn("disabled", [alarm["kind"] for alarm in self.rouse("alarms")["alarms"]])

    def test_a_second_click_acknowledges_no_second_alarm_and_counts_are_shown(self):
        for text in ("pair two", "pair one"):
            self.rouse("txn", 'none b01/c01/lab-2/state ("x")', f'alarm "{text}"')
        self.visit("alarms")
        self.browser.type("#search", "no alarm has these words")
        self.browser.await_text("#page", "Nothing fits this search")
        self.browser.evaluate("location.hash = '#alarms?search=pair'")
        self.browser.await_text(".alarms tbody", r"(?s)^high\s+raised\s+[^\n]*pair one[^\t]*\t[^\t]*\t1\t.*pair two")
        self.browser.mouse("[data-action=acknowledge]", clicks=3, pause_ms=700)
        self.browser.await_text(".acknowledged", "pair one")
        self.assertEqual(self.browser.texts(".alarms button"), ["Acknowledged", "Acknowledge", "Shelve"])
        self.assertEqual(self.browser.evaluate("document.activeElement.textContent"), "Acknowledged")
        (left,) = [alarm for alarm in self.rouse("alarms")["alarms"] if "pair" in alarm["text"]]
        self.browser.mouse("#search", clicks=1)
        self.browser.await_text(".alarms tbody", r"^high\s+raised\s+[^\n]*pair two")
        self.rouse("alarms", "--acknowledge", left["id"])

    def test_a_device_leads_to_its_transactions_and_back_keeps_the_search(self):
        fan = "b01/c02/lab-2/fan"
        self.rouse("txn", "--wait", "--key", "by-device", f'put {fan} ("speed", 45)')
        self.visit("devices")
        self.browser.type("#search", fan)
        self.browser.await_text("#total", "^1 of 1$")
        self.browser.click("tbody a")
        self.browser.click("a[href^='#transactions?']")
        self.browser.await_text(".history", r"by-device\s+admin\s+committed")
        self.picture("by-device")
        self.browser.evaluate("history.go(-2)")
        self.browser.await_text("#page:has(td.code) #total", "^1 of 1$")
        self.assertEqual(self.browser.evaluate("document.querySelector('#search').value"), fan)

    def test_times_are_in_the_sites_zone_wherever_the_browser_is(self):
        self.browser.emulate("setTimezoneOverride", timezoneId="Asia/Kathmandu")
        self.addCleanup(self.browser.emulate, "setTimezoneOverride", timezoneId="")
        self.sign_in(self.token)
        self.browser.await_text("#node", "times in UTC")
        decided = self.rouse("txn", "--key", "zoned", 'put b01/c02/lab-2/fan ("speed", 46)')["decided"]
        self.browser.open(self.console + "#transactions?search=b01/c02/lab-2/fan")
        self.browser.await_text(".history", decided[11:19] + r"\s+zoned")

    def test_no_page_is_wider_than_a_phone(self):
        self.browser.emulate("setDeviceMetricsOverride", width=390, height=844, deviceScaleFactor=1, mobile=True)
        self.addCleanup(self.browser.emulate, "clearDeviceMetricsOverride")
        for page in ("transactions", "locks", "rules", "devices", "cells", "batteries", "alarms", "health"):
            self.visit(page)
            self.browser.await_text("#page section", r"\w")
            self.picture("phone-" + page)
            widths = self.browser.evaluate("[...document.querySelectorAll('html, section')].map(e => e.scrollWidth - e.clientWidth)")
            self.assertEqual((page, max(widths), self.browser.evaluate("innerWidth")), (page, 0, 390))

    def test_when_a_building_has_no_gateway_health_is_red_and_the_alarm_keeps_its_start(self):
        gateways = [int(pid) for pid in re.findall(r"pid (\d+) +b02/c0\d/gw", self.demo.text())]
        for pid in gateways:
            os.kill(pid, signal.SIGSTOP)
        try:
            self.browser.await_text(".tile.bad", r"20\s+of 40 devices ok")
            self.browser.await_text(".pair tbody", r"0 of 2\s+0 of 20\s+20 unreachable")
            self.picture("unserved")
            self.assertEqual(self.unserved(), self.unserved())
            self.assertEqual(len(self.unserved()), 2)
        finally:
            for pid in gateways:
                os.kill(pid, signal.SIGCONT)
        until("the alarms to clear", lambda: not self.unserved())

    def unserved(self):
        return [(alarm["subject"], alarm["since"]) for alarm in self.rouse("alarms")["alarms"] if alarm["kind"] == "unserved"]

    def test_when_its_coordinator_is_frozen_the_console_goes_on_at_another(self):
        self.browser.await_text("#page a[href^='http']", r"(?s)coordinator-2.*coordinator-3")
        frozen = int(self.told(r"coordinator-1 +pid (\d+)"))
        os.kill(frozen, signal.SIGSTOP)
        try:
            self.browser.await_text("#node", "coordinator-[23]")
            self.browser.await_text(".tiles", "2 of 3")
            self.browser.await_text(".tile.bad", r"0\s+failures to spare")
            self.browser.await_text(".stack", r"coordinator-3\s+up\s+\d+ of \d+\s+no")
        finally:
            os.kill(frozen, signal.SIGCONT)
        until("it to be back", lambda: all(node["up"] for node in self.rouse("status")["coordinators"]))
        self.expect_errors("/v1/")

    def test_a_wrong_token_is_turned_away_and_a_token_file_signs_in(self):
        self.sign_in("wrong")
        self.browser.await_text("#trouble", "unknown or has been revoked")
        self.browser.await_text("form", "Paste a token")
        self.picture("sign-in")
        self.browser.type("#token-file", self.token_file)
        self.browser.await_text(".tiles", "coordinators up")
        self.expect_errors("401")

    def test_a_transaction_that_waits_for_a_frozen_device_shows_as_asking_it(self):
        frozen = int(self.told(r"pid (\d+) +the cell of .*b02.c02"))
        self.visit("locks")
        os.kill(frozen, signal.SIGSTOP)
        try:
            self.browser.evaluate("void fetch('/v1/transactions?key=frozen', arguments[0])", {
                "method": "POST", "headers": {"authorization": "Bearer " + self.token},
                "body": 'put b02/c02/lab-2/damper-a ("position", 7)'})
            self.browser.await_text("tbody tr", r"b02/c02/lab-2/damper-a\s+asked")
            self.picture("locks")
        finally:
            os.kill(frozen, signal.SIGCONT)
