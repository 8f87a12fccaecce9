"""Good and bad histories for the audit and the trends."""

from .histories import BUTTON, CO2, FAN, Case


class Audit(Case):
    def setUp(self):
        super().setUp()
        self.story.abort("denied", 10, 'get a/pool ("token", 5)')
        for request in self.story.entries:
            if request["kind"] == "request" and request["key"] != "fan":
                request["why"] = f"for {request['key']}"
        self.records = {key: self.record(key, why=f"for {key}") for key in ("count", "denied")} | {"fan": self.record("fan")}

    def record(self, of, **changes):
        return {"building": "a", "decision": self.story.body_of(of) | changes}

    def look(self, *records, t=200, key=None, is_whole=True):
        self.story.note("audit", t, sent=t, key=key, is_whole=is_whole, records=list(records))

    def at_the_end_breaks(self, *promises):
        self.look(*self.records.values())
        self.breaks(*promises)

    def test_an_audit_with_each_command_once_passes(self):
        self.at_the_end_breaks()
        self.assertNotIn("audit-lasts", self.story.unjudged())

    def test_an_audit_that_was_never_whole_is_not_judged(self):
        self.look(is_whole=False)
        self.assertIn("audit-lasts", self.story.unjudged())

    def test_a_lost_commit_with_a_reason_fails(self):
        del self.records["count"]
        self.at_the_end_breaks("audit-lasts")

    def test_a_lost_abort_with_a_reason_fails(self):
        del self.records["denied"]
        self.at_the_end_breaks("audit-lasts")

    def test_a_lost_command_to_a_device_fails_without_a_reason(self):
        del self.records["fan"]
        self.at_the_end_breaks("audit-lasts")

    def test_a_lost_safety_firing_fails(self):
        self.story.site["priorities"]["press"] = "safety"
        self.at_the_end_breaks("audit-lasts")

    def test_a_lost_abort_of_a_safety_rule_fails(self):
        self.story.site["priorities"]["air"] = "safety"
        self.story.fail("air", 20, "failover")
        self.look(*self.records.values())
        self.assertIn("audit-lasts", self.story.broken())

    def test_an_edit_must_be_there_once(self):
        self.story.note("edit", 20, sent=19, version=2, why="edit 1")
        for times, is_broken in ((0, True), (1, False), (2, True)):
            self.story.forget("audit")
            self.look(*self.records.values(), *[{"action": {"why": "edit 1"}}] * times)
            self.assertEqual(is_broken, "audit-lasts" in self.story.broken())

    def test_a_double_fails_even_in_an_answer_that_may_lack_some(self):
        self.look(self.records["count"], self.records["count"], t=50, is_whole=False)
        self.at_the_end_breaks("audit-lasts")

    def test_a_record_that_one_leader_lacks_without_saying_so_fails(self):
        self.look(t=50, key="count")
        self.at_the_end_breaks("audit-lasts")

    def test_a_record_that_one_leader_lacks_passes_if_it_says_so(self):
        self.look(t=50, key="count", is_whole=False)
        self.at_the_end_breaks()

    def test_only_what_came_before_the_upgrade_may_be_lacking(self):
        self.story.note("cluster version", 0, version=3, old=["c1"])
        self.story.note("hold-guard", 4)
        self.look(self.records["denied"])
        self.assertNotIn("audit-lasts", self.story.broken())
        self.look()
        self.assertIn("audit-lasts", self.story.broken())

    def test_an_abort_that_shows_as_committed_fails(self):
        self.records["denied"]["decision"].update(outcome="committed")
        self.at_the_end_breaks("true-audit")

    def test_a_commit_that_nobody_was_told_of_fails(self):
        self.records["other"] = self.record("fan", key="other", txn="other")
        self.at_the_end_breaks("true-audit")

    def test_a_commit_with_other_lines_fails(self):
        self.records["fan"]["decision"].update(ops=[])
        self.at_the_end_breaks("true-audit")

    def test_a_lost_reason_fails(self):
        self.records["count"] = self.record("count")
        self.at_the_end_breaks("true-audit")


class Trends(Case):
    def setUp(self):
        super().setUp()
        for t, value in ((10, -10), (11, -11)):
            self.story.sense(t, CO2, "ppm", value)
        self.story.commit("consult", 12, 13, ("rd", CO2, "ppm", -11))
        self.values = {(CO2, "ppm"): [None, 0, -10, -11], (BUTTON, "press"): [1], (FAN, "position"): [None, 0, 7]}

    def trends_break(self, *promises):
        for (device, point), values in self.values.items():
            rows = [value if isinstance(value, dict) else {"value": value} for value in values]
            self.story.note("trends", 200, device=device, is_whole=True, rows={point: rows})
        self.breaks(*promises)

    def test_true_trends_pass(self):
        self.trends_break()
        self.assertNotIn("trends-are-whole", self.story.unjudged())

    def test_trends_that_were_never_read_are_not_judged(self):
        self.assertIn("trends-are-whole", self.story.unjudged())

    def test_a_value_that_is_carried_over_a_gap_passes(self):
        self.values[CO2, "ppm"] += [None, {"value": -11, "carried": True}]
        self.trends_break()

    def test_a_reading_that_the_sensor_never_had_fails(self):
        self.values[CO2, "ppm"].append(-12)
        self.trends_break("true-trends")

    def test_the_value_of_an_aborted_command_fails(self):
        self.story.abort("denied", 20, f'put {FAN} ("position", 8)')
        self.values[FAN, "position"].append(8)
        self.trends_break("true-trends")

    def test_readings_out_of_order_fail(self):
        self.values[CO2, "ppm"] = [-11, -10]
        self.trends_break("true-trends")

    def test_the_extremes_of_skipped_readings_have_no_order(self):
        self.values[CO2, "ppm"] = [None, {"value": -11, "instant": True}, {"value": -10, "instant": True}]
        self.trends_break()

    def test_an_event_that_shows_twice_fails(self):
        self.values[BUTTON, "press"] = [1, 1]
        self.trends_break("true-trends")

    def test_a_lost_reading_that_a_commit_used_fails(self):
        self.values[CO2, "ppm"].remove(-11)
        self.trends_break("trends-are-whole")

    def test_a_lost_event_fails(self):
        self.values[BUTTON, "press"] = []
        self.trends_break("trends-are-whole")

    def test_a_lost_command_fails(self):
        self.values[FAN, "position"].remove(7)
        self.trends_break("trends-are-whole")
