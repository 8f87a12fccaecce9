"""The console of a real demo in headless Chromium. With SCREENSHOTS=DIR it saves a picture of each page."""

import os
import re
import signal
from pathlib import Path

from browser import Browser
from campus import DemoCase, NeverCame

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
        self.browser.click(f"nav a[href='#{page}']")
        self.browser.await_text("nav a[aria-current]", "(?i)" + page[:4])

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
        self.browser.await_text("h2", "A recent transaction")
        self.picture("health")

    def terms(self):
        return [building["term"] for building in self.rouse("status")["buildings"]]

    def test_a_timeline_has_every_device_of_every_building_with_its_steps_in_order(self):
        # A leader takes its timelines with it, and leaders are still being spread in the demo's first seconds.
        # That excuses a row that never comes, but not a wrong one.
        terms = self.terms()
        try:
            self.check_timeline(MARKUP)
        except NeverCame:
            if self.terms() == terms:
                raise
            self.expect_errors("/v1/timelines/.* (404|503)")
            self.check_timeline(MARKUP + " under the new leader")

    def check_timeline(self, key):
        fans = ["b01/c01/lab-2/fan", "b02/c01/lab-2/fan"]
        txn = self.rouse("txn", "--wait", "--key", key, *(f'put {fan} ("speed", 44)' for fan in fans))["txn"]
        self.visit("transactions")
        self.browser.await_text("tbody", re.escape(key))
        self.picture("transactions")
        self.browser.click(f"a[href='#timeline/{txn}']")
        self.browser.await_text("#page", r"(lab-2/fan(\s+[\d,.]+ m?s){4}.*\s*\S*){2}")
        self.assertEqual(self.browser.texts("td:first-child"), fans)
        for row in self.browser.texts("tbody tr"):
            steps = [float(number.replace(",", "")) * (1 if unit == "ms" else 1000)
                     for number, unit in re.findall(r"([\d,.]+) (m?s)", row)]
            self.assertEqual(len(steps), 4)
            self.assertEqual(steps, sorted(steps))
        self.picture("timeline")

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
        self.browser.click("[data-action=acknowledge]")
        self.browser.await_text("#trouble", "needs the role operator")
        self.picture("alarms")
        self.sign_in(self.token)
        self.visit("alarms")
        self.browser.click("[data-action=acknowledge]")
        self.browser.await_text("#page", "No alarm is open")
        self.expect_errors("acknowledge .* 403")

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
