"""Settings, loops and gentle changes, as a person at the command line meets them."""

import test_edits
from by_hand import kill, type_in
from campus import until

LOOP = """
setpoint h/speed holds 30 in 0..80 "%"
schedule h/hours holds "mon-sun 00:00-24:00"
rule air
  every 2s
  watch only
do
  put h/fan ("speed", if schedule h/hours then setpoint h/speed + count of h/* ("alarm", true) else 0)
end
"""
PI = """
setpoint h/speed holds 30 in 0..80 "%"
rule air
  every 1s
do
  let ?more = pi(count of h/* ("alarm", true), gain 3, integral 1s, min 0, max 9)
  put h/fan ("speed", setpoint h/speed + round(?more))
end
"""
MARKS = 'bag i/marks\nrule mark; when; none i/marks (0); do; set i/marks ("edition", 1); end\n'


class SequenceTest(test_edits.SmallSite):
    def write_site(self, text=LOOP + MARKS):
        super().write_site(rules={})
        (self.folder / "site/rules/a.rules").write_text(text)

    def tuples(self, bag):
        return [entry["tuple"] for entry in self.rouse("rd", bag)["entries"]]

    def await_speed(self, speed):
        until(f"a speed of {speed}", lambda: ["speed", speed] in self.tuples("h/fan"))

    def test_a_loop_watches_then_runs_in_one_building_and_follows_its_settings(self):
        until("what it would do", lambda: 'would have committed: put h/fan ("speed", 30)' in self.run_rouse("history", "air").stdout)
        self.assertNotIn(["speed", 30], self.tuples("h/fan"))

        self.write_site(LOOP.replace("watch only", "") + MARKS.replace("1", "2"))
        plan = self.run_rouse("plan", "site", "--building", "h").stdout
        self.assertRegex(plan, r"speed of h/fan from \d+ to 30, by air")
        self.assertRegex(plan, r"air: [\d.]+ .+A at h/fan, \d+% of its allowance")
        self.rouse("apply", "site", "--building", "h")
        self.await_speed(30)
        self.assertEqual(self.tuples("i/marks"), [["edition", 1]])
        self.rouse("apply", "site")
        until("the edit everywhere", lambda: self.tuples("i/marks") == [["edition", 2]])

        self.assertIn("outside its range, 0 to 80 %", self.rouse("set", "h/speed", "81", "--why", "more")["detail"])
        self.assertIn("no setpoint or schedule", self.rouse("set", "i/marks", "1", "--why", "a slip")["detail"])
        self.assertIn("only with a reason", self.run_rouse("set", "h/speed", "50", "--why", " ").stderr)
        self.rouse("set", "h/speed", "55.5", "--why", "a stuffy ward")
        self.await_speed(55.5)
        until("the reason", lambda: "a stuffy ward" in self.run_rouse("history", "h/speed").stdout)
        self.rouse("set", "h/hours", "off", "--except", "01-01..12-31", "--why", "works")
        self.await_speed(0)
        self.assertRegex(self.run_rouse("settings").stdout, r"h/hours +off .*\n +except 01-01..12-31 off *\nh/speed +55.5 % +0 to 80 +30")
        self.rouse("set", "h/hours", "--reset", "--except", "01-01..12-31", "--why", "done")
        self.rouse("set", "h/speed", "--reset", "--why", "done")
        self.await_speed(30)

    def test_an_integral_and_a_setting_outlast_an_edit_and_the_death_of_every_coordinator(self):
        self.write_site(PI)
        self.rouse("apply", "site", "--drop-tuples", "i/marks")
        viewer = self.rouse("token", "create", "guest", "--role", "viewer")["secret"]
        self.assertIn("operator", self.run_rouse("set", "h/speed", "50", "--why", "a try", "--token", viewer).stderr)
        self.assertIn("only with a reason", self.rouse("txn", 'set h/speed ("value", 50)')["detail"])
        self.rouse("set", "h/speed", "70", "--why", "a stuffy ward")
        type_in(self.devices, "h/frost alarm true")
        self.await_speed(70 + 9)
        type_in(self.devices, "h/frost alarm false")
        self.await_speed(70 + 6)

        for number in self.apis:
            kill(self.coordinators[number])
        for number in self.apis:
            self.start_coordinator(number)
        self.write_site(PI.replace("0..80", "0..40").replace("gain 3", "gain 4"))
        self.rouse("apply", "site")
        self.await_speed(40 + 6)
