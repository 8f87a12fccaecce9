"""A form of the console stays open while somebody else changes what it shows."""

from browser import ENTER, TAB, Browser
from by_hand import ClusterCase
from campus import until

WEEK = "mon-fri 08:00-16:00"
SITE = {
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,allowance_ua\nh/fan,h/gw,5,yes,600\n",
    "points.csv": "device,point,role,type,min,max,initial\nh/fan,speed,actuator,number,0,100,40\n",
    "rules/h.rules": f'setpoint h/cooling holds 22 in 18..26 "°C"\nschedule h/visiting holds "{WEEK}"\n',
}


class FormCase(ClusterCase):
    site = SITE

    def setUp(self):
        super().setUp()
        self.write_site(self.site)
        self.issue(1)
        self.start_coordinator(1)
        self.browser = Browser(self.folder)
        self.addCleanup(self.browser.close)
        self.rouse("apply", "site")
        token = self.rouse("token", "create", "ann@example.org", "--role", "operator")["secret"]
        self.browser.open(f"http://{self.apis[1]}/console/")
        self.browser.type("#token", token + "\n")
        self.browser.await_text("#who", "ann")

    def open_form(self, page, showing, button):
        def is_open():
            self.browser.enter(f"button[aria-label^='{button}']")
            return self.browser.texts("dialog")
        self.browser.evaluate("location.hash = arguments[0]", page)
        self.browser.await_text("tbody", showing)
        until(button, is_open)

    def meanwhile(self, line):
        self.assertEqual(self.rouse("txn", "--priority", "manual", "--why", "another's", line)["outcome"], "committed")

    def confirm(self, *keys):
        def newest():
            return self.browser.evaluate("document.querySelector('.outcome')?.dataset.number")
        before = newest()
        self.browser.keys(*keys, "a reason", ENTER)
        until("an outcome", lambda: newest() != before)
        return self.browser.await_text(".outcome:first-child", r"(?s)(committed|aborted|refused).*")[0]

    def assert_stopped(self, news, *keys):
        self.assertRegex(self.confirm(*keys), f"(?s)aborted.*has changed since it was shown.*{news}")


class FormsTest(FormCase):
    def test_no_form_erases_a_change_of_a_setting_that_it_has_not_shown(self):
        self.open_form("settings", WEEK, "Change h/visiting")
        self.meanwhile(f'set h/visiting ("hours", "{WEEK}, sat 09:00-12:00")')
        self.assert_stopped("sat 09:00", f"{WEEK}, sun 09:00-12:00", TAB)

        self.open_form("settings", "sat 09", "Add exception h/visiting")
        self.meanwhile('set h/visiting ("except", "2099-03-01", "10:00-11:00")')
        self.assert_stopped("2099-03-01: 10:00", "2099-03-01", TAB, TAB)

        self.open_form("settings", "10:00-11:00", "Remove h/visiting")
        self.meanwhile('set h/visiting ("except", "2099-03-01", "13:00-14:00")')
        self.assert_stopped("2099-03-01: 13:00")

        self.open_form("settings", "13:00-14:00", "Reset h/visiting")
        self.meanwhile('set h/visiting ("except", "2099-04-01", "off")')
        self.assert_stopped("2099-04-01: off")

        self.open_form("settings", "2099-04-01", "Change h/cooling")
        self.meanwhile('set h/cooling ("value", 19)')
        self.assert_stopped("now 19", "23", TAB)

        cooling, visiting = self.rouse("settings")["settings"]
        self.assertEqual((cooling["value"], visiting["hours"], [one["hours"] for one in visiting["exceptions"]]),
                         (19, f"{WEEK}, sat 09:00-12:00", ["13:00-14:00", "off"]))
        self.open_form("settings", "2099-04-01", "Reset h/visiting")
        self.assertRegex(self.confirm(), "committed")
        self.assertEqual(self.rouse("settings")["settings"][1]["exceptions"], [])

    def test_no_form_ends_or_covers_a_hold_that_it_has_not_shown(self):
        self.start_gateways()
        self.start_devices()
        self.await_joined(1)

        self.open_form("points/h%2Ffan", "40", "Override h/fan")
        self.meanwhile('hold h/fan ("speed", 60) as client:bob')
        self.assert_stopped("held at 60 by client:bob", "80", TAB, TAB)

        self.open_form("holds", '"speed", 60', "Release h/fan")
        self.meanwhile('hold h/fan ("speed", 0) as client:bob')
        self.assert_stopped("held at 0 by client:bob")
        self.assertEqual(self.holds(), [("client:bob", 0)])

        self.open_form("holds", '"speed", 0', "Release h/fan")
        self.assertRegex(self.confirm(), "committed")
        self.open_form("points/h%2Ffan", r"speed\s+40", "Override h/fan")
        self.assertRegex(self.confirm("80", TAB, TAB), "committed")
        self.assertEqual(self.holds(), [("client:ann:example.org", 80)])

    def test_a_latch_is_reset_only_after_a_prompt_and_only_as_it_was_shown(self):
        def stop():
            return self.rouse("put", "--priority", "safety", "h/fan", '("speed", 0)')["txn"]
        self.start_gateways()
        self.start_devices()
        self.await_joined(1)
        first = stop()

        self.open_form("points/h%2Ffan", r"speed\s+0", "Override h/fan")
        self.assertRegex(self.confirm("80", TAB, TAB), f"(?s)aborted.*latched.*{first}")
        self.assertEqual(self.holds(), [])
        self.answer_the_prompt(first)
        self.assertRegex(self.confirm(), "committed")
        self.assertEqual(self.holds(), [("client:ann:example.org", 80)])

        self.open_form("latches", first, "Reset h/fan")
        second = stop()
        self.assertRegex(self.confirm("30", TAB), f"(?s)aborted.*latched.*{second}")
        self.assertEqual([latch["txn"] for latch in self.rouse("latches")["latches"]], [second])
        self.answer_the_prompt(second)
        self.assertRegex(self.confirm(), "committed")
        self.assertEqual(self.rouse("latches")["latches"], [])

        third = stop()
        self.open_form("latches", third, "Reset h/fan")
        self.meanwhile(f'resets {third}\nput h/fan ("speed", 90)')
        self.assert_stopped("latch has gone", "30", TAB)
        self.assertEqual(self.tuples("h/fan"), [["speed", 90]])
        self.assert_a_service_form_acts_only_on_what_it_showed()

    def assert_a_service_form_acts_only_on_what_it_showed(self):
        def take_out(why):
            self.rouse("out-of-service", "h/fan", "--for", "7d", "--why", why)
        self.open_form("devices", "h/fan", "Take out h/fan")
        take_out("a belt")
        self.assertRegex(self.confirm(TAB, TAB), "(?s)refused.*has changed since it was shown.*a belt")

        self.open_form("devices", "a belt", "Put back h/fan")
        take_out("the bearings")
        self.assertRegex(self.confirm(), "(?s)refused.*has changed since it was shown.*the bearings")
        self.assertIn("the bearings", self.fan()["out_of_service"])

        self.open_form("devices", "the bearings", "Put back h/fan")
        self.browser.keys("a reason", ENTER)
        until("its return", lambda: not self.fan()["out_of_service"])

    def fan(self):
        return self.browser.evaluate("import('./api.js').then(api => api.get('devices')).then(({rows}) => rows[0])")

    def answer_the_prompt(self, commit):
        self.browser.enter(".outcome:first-child button[data-offer]")
        self.browser.await_text("dialog", f"(?s)Reset the latch on h/fan.*{commit}.*only if its cause is gone")

    def holds(self):
        return [(hold["owner"], hold["value"]) for hold in self.rouse("holds")["holds"]]
