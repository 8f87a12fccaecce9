"""The console acts only on what a person saw, and shows nothing old or unconfirmed as the present."""

from browser import TAB
from by_hand import kill, type_in
from campus import until
from test_console_forms import SITE, FormCase
from test_console_states import ScriptedCase, alarm, page, status

PURGE = 'rule purge\nwhen\n  rd h/co2 ("ppm", > 1000)\ndo\n  put h/fan ("speed", 100)\nend\n'
CALL = 'rule call\nwhen\n  rd h/notes ("call")\ndo\n  alarm "bed two calls"\nend\n'


class SeenTest(FormCase):
    site = SITE | {
        "devices.csv": SITE["devices.csv"] + "h/co2,h/gw,5,yes,600\n",
        "points.csv": SITE["points.csv"] + "h/co2,ppm,sensor,number,0,5000,640\n",
        "rules/more.rules": "bag h/notes\n" + PURGE + CALL,
    }

    def test_an_acknowledgement_leaves_a_raising_that_came_after_the_page_was_drawn(self):
        self.call(1)
        self.go("alarms", "bed two calls")
        self.browser.evaluate("void Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
        self.await_a_quiet_page()
        self.meanwhile('get h/notes ("call")')
        until("the call's end", lambda: not self.alarm()["active"])
        self.call(2)

        self.browser.enter("button[aria-label='Acknowledge call']")
        self.assertRegex(self.browser.await_text(".outcome", "(?s)(done|refused).*")[0], "(?s)refused.*raised again")
        self.assertFalse(self.alarm()["acknowledged"])

        self.browser.evaluate("void (delete document.hidden, document.dispatchEvent(new Event('visibilitychange')))")
        self.browser.await_text("td.times", "2")
        until("an acknowledgement", lambda: self.browser.enter("button[aria-label='Acknowledge call']") or self.alarm()["acknowledged"])

    def test_a_shelving_does_not_replace_one_that_it_has_not_shown(self):
        self.call(1)
        self.open_form("alarms", "bed two calls", "Shelve call")
        self.rouse("alarms", "--shelve", f"h:{self.alarm()['id']}", "--for", "1h", "--why", "another's")
        self.browser.type("dialog [name=why]", "mine\n")

        self.assertRegex(self.browser.await_text(".outcome", "(?s)(done|refused).*")[0], "(?s)refused.*has shelved it")
        self.assertEqual(self.alarm()["shelved"]["why"], "another's")
        self.browser.enter("button[aria-label='Unshelve call']")
        until("its end", lambda: not self.alarm().get("shelved"))

    def test_an_exception_overrides_only_what_was_shown_and_the_list_says_so(self):
        self.open_form("settings", "mon-fri", "Add exception h/visiting")
        self.meanwhile('set h/visiting ("except", "2099-03-01..2099-03-05", "10:00-11:00")')
        self.assert_stopped("2099-03-01..2099-03-05: 10:00", "03-03", TAB, TAB)

        self.open_form("settings", "10:00-11:00", "Add exception h/visiting")
        self.meanwhile('set h/visiting ("except", "2099-04-01", "off")')
        self.assertRegex(self.confirm("03-03", TAB, TAB), "committed")
        self.browser.await_text("tbody", "except 03-03")
        self.assertEqual(["overridden on 03-03" in text for text in self.browser.texts(".exception")], [True, False, False])

    def test_nothing_passes_for_the_present_while_a_gateway_is_down(self):
        gateway, devices = self.start_gateways(), self.start_devices()
        self.await_joined(2)
        self.await_health("h/co2", "ok")
        self.go("why/purge", "is not met")
        self.assertNotIn("last known", self.browser.texts("#page")[0])
        self.go("devices", "640")
        self.meanwhile('hold h/fan ("speed", 80) for 15s as client:bob')
        until("the fan", lambda: any('"speed", 80' in row and "pending" not in row for row in self.browser.texts("tbody tr")))
        kill(gateway)
        type_in(devices, "h/co2 ppm 1240")
        self.browser.await_text("tbody", "unreachable")

        self.go("why/h%2Fco2", "Its health is")
        self.assertIn("Its health is unreachable", self.browser.texts("#page")[0])
        self.go("why/purge", "is not met")
        self.assertRegex(self.browser.texts("#page")[0], "(?s)h/co2 may not be so now: no gateway serves.*not met, as last known")
        self.go("points/h%2Ffan", r"speed\s+40")
        self.assertRegex(self.browser.texts("td.value")[0], r"40\s+expected after a hold at 80, not confirmed")
        self.go("devices", "640")
        self.assertEqual(self.browser.texts("td.code"),
                         ['("ppm", 640) [last known]', '("speed", 40) [expected after a hold at 80, not confirmed]'])

    def call(self, times):
        self.meanwhile('put h/notes ("call")')
        until("the alarm", lambda: self.alarm().get("count") == times)

    def alarm(self):
        return next((one for one in self.rouse("status")["buildings"][0]["alarms"] if one["subject"] == "call"), {})

    def go(self, address, showing):
        self.browser.evaluate("void (document.querySelector('#page').replaceChildren(), location.hash = arguments[0])", address)
        self.browser.await_text("#page", showing)

    def await_a_quiet_page(self):
        """A hidden page refreshes once more, and then no longer."""
        self.browser.evaluate("void (document.querySelector('#page').classList.add('old'),"
                              "document.dispatchEvent(new Event('visibilitychange')))")
        until("the last refresh", lambda: not self.browser.texts("#page.old"))


class ScriptedSeenTest(ScriptedCase):
    def test_an_undelivered_command_is_not_listed_as_where_the_output_stands(self):
        self.server.answers["devices"] = page([{
            "name": "b1/fan", "cell": "b1/gw", "health": "ok", "locks": 0, "pending": 1, "sampled_us": 1, "holds": [],
            "tuples": [["speed", 80], ["amps", 2]], "outputs": [["speed", 80]]}])
        self.show("devices", "amps")

        self.assertEqual(self.browser.texts("td.code"), ['("speed", 80) [commanded, not confirmed] ("amps", 2)'])

    def test_on_a_phone_a_double_tap_does_not_press_what_its_first_half_uncovers(self):
        self.browser.emulate("setDeviceMetricsOverride", width=390, height=844, deviceScaleFactor=1, mobile=True)
        self.addCleanup(self.browser.emulate, "clearDeviceMetricsOverride")
        self.server.answers["status"] = status([alarm(number, f"bed {number}") for number in range(1, 30)], [])
        self.show("alarms", "bed 29")
        self.stop_the_pages_clock()
        self.browser.enter("[data-action=shelve]")
        self.browser.evaluate("""(([cancel, beneath]) => {
            document.querySelector('dialog').style.translate = `${beneath.x - cancel.x}px 0`;
            scrollBy(0, beneath.y - cancel.y);
          })(['dialog [type=button]', '[data-action=acknowledge][data-id="15"]'].map(one => document.querySelector(one).getBoundingClientRect()))""")
        # The focus would scroll back to the button that opened the form.
        self.browser.evaluate("void (y => addEventListener('focusin', () => requestAnimationFrame(() => scrollTo(0, y))))(scrollY)")

        self.browser.mouse("dialog [type=button]", clicks=2, pause_ms=200)
        until("the second tap", lambda: self.server.posts or self.browser.texts("#trouble"))
        self.assertEqual((self.server.posts, self.browser.texts("dialog")), ([], []))

        self.browser.evaluate("void (at => { performance.now = () => at + 2000; })(performance.now())")
        self.browser.mouse('[data-action=acknowledge][data-id="15"]', clicks=1)
        self.assertEqual(until("a post", lambda: self.server.posts), [{"building": "b1", "id": "15"}])
