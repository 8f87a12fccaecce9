"""Smoke control goes ahead without a dead damper, and an operator takes that out of service and puts it back."""

from by_hand import kill, type_in
from campus import until
from test_console_forms import FormCase

RULES = """
bag h/notes
rule smoke; priority safety; when; rd h/smoke ("alarm", 1); do; hold h/damper-* ("position", 0) if able; end
rule reset; priority safety; when; get h/notes ("reset"); do; release h/damper-* ("position") as smoke; end
"""
DEVICES = "h/smoke", "h/damper-a", "h/damper-b", "h/lamp"


class AbsentDevicesTest(FormCase):
    site = {
        "gateways.csv": "gateway\nh/gw\n",
        "devices.csv": "device,gateway,wake_period_s,on_demand,allowance_ua\n" + "".join(f"{name},h/gw,1,yes,6000\n" for name in DEVICES),
        "points.csv": "device,point,role,type,initial\nh/smoke,alarm,sensor,number,0\n"
                      + "".join(f"{name},position,actuator,number,50\n" for name in DEVICES[1:]),
        "rules/h.rules": RULES,
    }

    def held(self):
        return sorted(hold["device"] for hold in self.rouse("holds")["holds"])

    def test_a_floor_shuts_down_and_resets_without_its_dead_damper(self):
        self.start_gateways()
        cell = self.start_devices("--elsewhere", "h/damper-b")
        damper = self.start_devices("--device", "h/damper-b")
        self.await_joined(4)
        kill(damper)

        type_in(cell, "h/smoke alarm 1")
        until("the live damper to shut", lambda: self.held() == ["h/damper-a"])
        self.assertIn("went ahead without 'hold h/damper-b", self.run_rouse("why", "h/damper-b").stdout)
        until("its alarm", lambda: "left-out" in self.run_rouse("alarms").stdout)
        answer = self.rouse("txn", 'put h/damper-b ("position", 20) if able', 'put h/lamp ("position", 1)')
        self.assertEqual((answer["ops"][0]["left_out"], answer["parts"][0]["state"]), ("silent", "left-out"))

        damper = self.start_devices("--device", "h/damper-b")
        until("the late hold", lambda: self.held() == ["h/damper-a", "h/damper-b"])
        until("the late put", lambda: self.tuples("h/damper-b") == [["position", 20]])
        self.assertIn("left out of " + answer["txn"], self.run_rouse("history", "h/damper-b").stdout)

        kill(damper)
        type_in(cell, "h/smoke alarm 0")
        self.assertIn("reason", self.run_rouse("out-of-service", "h/damper-b", "--for", "1h").stderr)
        self.rouse("out-of-service", "h/damper-b", "--for", "1h", "--leave-out", "--why", "a seized motor")
        self.rouse("put", "h/notes", '("reset")')
        until("the reset", lambda: self.held() == ["h/damper-b"])

        self.start_devices("--device", "h/damper-b")
        self.open_form("devices", "a seized motor", "Put back h/damper-b")
        self.browser.await_text("dialog", "held at.*smoke")
        self.browser.type("dialog [name=why]", "mended\n")
        until("the late release", lambda: self.held() == [])

        self.open_form("devices", "h/lamp", "Take out h/lamp")
        self.browser.type("dialog [name=why]", "a new bulb\n")
        self.browser.await_text("tbody", "ann@example.org has taken it out of service: a new bulb")
        self.assertIn("has taken the device out of service", self.run_rouse("put", "h/lamp", '("position", 2)').stdout)
        self.assertRegex(self.run_rouse("audit").stdout, "(?s)(?=.*a seized motor)(?=.*mended)(?=.*a new bulb)")
        self.assertEqual(self.browser.errors(), [])

        self.open_form("devices", "h/damper-a", "Take out h/damper-a")
        self.browser.type("dialog [name=why]", "a look\n")
        self.browser.await_text(".outcome", "(?s)refused.*the safety rule")
