"""A switch whose start and stop have a rule each, and command one fan."""

from .histories import FAN, VENT, Case

SWITCH = "a/switch"


class StartAndStop(Case):
    def play(self, order, stop_output=FAN):
        """Start is pressed twice, and then stop."""
        self.story.site["devices"][SWITCH] = {"cell": 0, "wake_s": 2, "roles": {"start": "event", "stop": "event"}, "max": {}}
        points = {20: "start", 21: "start", 22: "stop"}
        for press, point in points.items():
            self.story.sense(press, SWITCH, point, press)
        for t, press in enumerate(order, 30):
            point, output = points[press], stop_output if points[press] == "stop" else FAN
            self.story.site["rules"][point] = [f'get {SWITCH} ("{point}", ?id)', f'put {output} ("position", ?id)']
            self.story.fire(point, f"firing {press}", t, ("get", SWITCH, point, press), ("put", output, "position", press))
            self.story.device(t + 0.1, SWITCH, "take", point, press)
            self.story.device(t + 0.1, output, "act", "position", press)
            self.story.final[output] = [["position", press]]

    def test_they_may_act_in_their_order(self):
        self.play([20, 21, 22])
        self.breaks()

    def test_an_older_start_must_not_undo_the_stop(self):
        self.play([20, 22, 21])
        self.assertIn("events-in-order", self.story.broken())

    def test_rules_are_ordered_only_once_an_upgrade_is_over(self):
        for version_6, broken in ((40, set()), (10, {"events-in-order", "once-a-match"})):
            self.setUp()
            self.story.note("upgrade", 9)
            self.story.note("latch-guard", version_6)
            self.play([20, 22, 21])
            self.assertEqual(broken, self.story.broken() & {"events-in-order", "once-a-match"})

    def test_one_rule_keeps_its_order_through_an_upgrade(self):
        self.story.note("upgrade", 9)
        self.story.note("latch-guard", 40)
        self.play([21, 20, 22])
        self.assertLessEqual({"events-in-order", "once-a-match"}, self.story.broken())

    def test_a_higher_priority_or_another_output_may_go_first(self):
        self.story.site["priorities"]["stop"] = "manual"
        self.play([22, 20, 21])
        self.assertNotIn("events-in-order", self.story.broken())
        self.setUp()
        self.play([22, 20, 21], stop_output=VENT)
        self.assertNotIn("events-in-order", self.story.broken())
