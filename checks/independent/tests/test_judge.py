"""Each promise has bad histories that the judge rejects, and their nearest good ones pass."""

from .histories import BUTTON, CO2, FAN, VENT, Case


class Keys(Case):
    def test_the_plain_story_passes(self):
        self.breaks()

    def test_a_key_without_an_outcome_fails(self):
        self.story.request("lost", 10, ['put a/pool ("x", 1)'])
        self.breaks("explicit-result")

    def test_a_late_outcome_fails_unless_all_coordinators_were_away(self):
        self.story.commit("slow", 10, 50, ("rd", "a/census", "count", 1))
        self.story.note("outage", 30, of="radio", cells=None, start=11)
        self.breaks("explicit-result")
        self.story.note("outage", 30, of="coordinators", cells=None, start=11)
        self.breaks()

    def test_an_abort_without_a_reason_fails(self):
        self.story.abort("k", 10, 'get a/pool ("x", 1)', reason=None)
        self.breaks("explicit-result")

    def test_a_rule_that_no_hold_can_stop_cannot_be_superseded(self):
        self.story.fail("air", 10, "superseded", detail="meanwhile the safety rule smoke commanded")
        self.breaks("explicit-result")

    def test_a_request_cannot_be_superseded(self):
        self.story.abort("k", 10, 'get a/pool ("x", 1)', reason="superseded")
        self.breaks("explicit-result")

    def test_a_commit_later_told_as_an_abort_fails(self):
        self.story.answer("fan", 20, {**self.story.body_of("fan"), "outcome": "aborted", "reason": "failover", "ops": []})
        self.breaks("same-answer")

    def test_only_across_an_upgrade_may_an_answer_lack_the_terms_of_a_hold_and_none_may_have_others(self):
        def tell(t, owner):
            body = self.story.body_of("fan")
            self.story.answer("fan", t, {**body, "ops": [{**op, "priority": "normal", "owner": owner} for op in body["ops"]]})

        tell(20, "client:a")
        self.breaks("same-answer")
        self.story.note("cluster version", 10, version=4, old=[])
        self.breaks()
        tell(21, "client:b")
        self.breaks("same-answer")

    def test_a_forgotten_key_fails(self):
        self.story.answer("fan", 19, {"error": "unavailable"}, how="look", status=503)
        self.breaks()
        self.story.answer("fan", 20, {"error": "not_found"}, how="look", status=404)
        self.breaks("same-answer")

    def test_an_outcome_for_other_lines_under_a_used_key_fails(self):
        self.story.answer("fan", 19, {"error": "conflict"}, how="reuse", status=409)
        self.breaks()
        self.story.answer("fan", 20, self.story.body_of("fan"), how="reuse")
        self.breaks("key-reuse")

    def test_a_gap_in_the_stream_must_be_told(self):
        self.story.fire("empty", "a.1.1", 20)
        self.story.entries[-1]["kind"] = "recalled"
        self.breaks("stream-complete")
        self.story.note("missed", 20, building="a", count=1)
        self.outcomes_after_the_gap(4096)
        self.breaks()

    def test_only_a_reader_that_is_far_behind_may_miss_outcomes(self):
        self.story.note("missed", 20, building="a", count=1)
        self.outcomes_after_the_gap(4095)
        self.breaks("stream-complete")

    def test_a_new_epoch_is_told_as_a_gap_and_excuses_no_commit(self):
        self.story.note("restore asked", 198)
        self.story.note("missed", 199, building="a", count=1)
        self.breaks()
        self.story.sense(19, BUTTON, "press", 2)
        self.story.device(21, BUTTON, "take", "press", 2)
        self.story.fire("press", "a.1.1", 20, ("get", BUTTON, "press", 2))
        self.story.entries[-1]["kind"] = "recalled"
        self.breaks("stream-complete")

    def test_a_new_epoch_told_twice_fails(self):
        self.story.note("restore asked", 198)
        self.story.note("missed", 199, building="a", count=1)
        self.story.note("missed", 200, building="a", count=1)
        self.breaks("stream-complete")

    def outcomes_after_the_gap(self, count):
        body = {**self.story.body_of("fan"), "outcome": "aborted", "reason": "nok", "key": None, "ops": []}
        for n in range(count):
            self.story.note("outcome", 21, body={**body, "txn": f"a.2.{n}"})

    def test_a_commit_streamed_twice_fails(self):
        self.story.note("outcome", 20, body=self.story.body_of("fan"))
        self.breaks("stream-complete")


class Tuples(Case):
    def test_a_commit_that_skips_a_line_fails(self):
        lines = ['rd a/census ("count", ?n)', 'put a/pool ("x", ?n)']
        self.story.commit("k", 10, 11, ("rd", "a/census", "count", 1), lines=lines)
        self.breaks("whole-transaction")

    def test_a_commit_with_a_false_if_fails(self):
        self.story.commit("k", 10, 11, ("rd", "a/census", "count", 1), lines=['rd a/census ("count", ?n)', "if ?n < 1"])
        self.breaks("whole-transaction")

    def test_a_commit_with_wrong_arithmetic_fails(self):
        lines = ['rd a/census ("count", ?n)', 'put a/log ("x", round(?n / 2) + 1)']
        self.story.commit("k", 10, 11, ("rd", "a/census", "count", 1), ("put", "a/log", "x", 1), lines=lines)
        self.story.final["a/log"] = [["x", 1]]
        self.breaks("whole-transaction")

    def test_a_command_out_of_range_fails(self):
        self.story.commit("k", 10, 11, ("put", VENT, "position", 100))
        self.story.device(12, VENT, "act", "position", 100)
        self.breaks("whole-transaction")

    def test_a_lost_put_fails(self):
        self.story.commit("k", 10, 11, ("put", "a/pool", "receipt", 5))
        self.breaks("committed-survives")

    def test_a_taken_tuple_that_returns_fails(self):
        self.story.final["a/census"].append(["count", 0])
        self.breaks("committed-survives", "conservation")

    def test_reading_the_put_of_an_abort_fails(self):
        self.story.abort("k", 10, 'put a/pool ("receipt", 5)')
        self.story.note("read", 10.5, bag="a/pool", tuples=[["receipt", 5]])
        self.breaks("nothing-from-aborts")

    def test_a_token_taken_twice_fails(self):
        for stamp in (101, 102):
            self.story.commit(f"k{stamp}", 10, 11, ("get", "a/pool", "token", 100), ("put", "a/pool", "token", stamp))
        self.story.final["a/pool"] = [["token", 101], ["token", 102]]
        self.breaks("no-tuple-taken-twice", "conservation")


class Order(Case):
    def test_an_old_value_may_be_read_only_while_its_taker_runs(self):
        self.story.commit("during", 1.5, 11, ("rd", "a/census", "count", 0))
        self.breaks()
        self.story.commit("after", 10, 11, ("rd", "a/census", "count", 0))
        self.breaks("serial-order")

    def test_seeing_half_of_a_commit_fails(self):
        self.story.commit("k", 10, 20, ("put", "a/log", "x", 1), ("put", FAN, "position", 8))
        self.story.device(21, FAN, "act", "position", 8)
        self.story.final.update({"a/log": [["x", 1]], FAN: [["position", 8]]})
        self.breaks()
        self.story.commit("half", 10, 20, ("rd", "a/log", "x", 1), ("rd", FAN, "position", 7))
        self.breaks("serial-order")

    def test_commands_carried_out_in_reverse_fail(self):
        self.story.commit("later", 4.2, 4.5, ("put", FAN, "position", 8))
        self.story.device(4.8, FAN, "act", "position", 8)
        self.breaks("serial-order")

    def test_write_skew_on_none_fails(self):
        for own, other in (("a/x", "a/y"), ("a/y", "a/x")):
            self.breaks()
            self.story.commit(own, 10, 11, ("none", other, "held", "_"), ("put", own, "held", 1))
            self.story.final[own] = [["held", 1]]
        self.breaks("serial-order")

    def test_none_between_a_put_and_its_get_fails(self):
        self.story.commit("put", 10, 11, ("put", "a/pool", "held", 1))
        self.story.commit("get", 14, 15, ("get", "a/pool", "held", 1))
        self.story.commit("overlaps the get", 12, 14.5, ("none", "a/pool", "held", "_"))
        self.breaks()
        self.story.commit("between", 12, 13, ("none", "a/pool", "held", "_"))
        self.breaks("serial-order")


class Devices(Case):
    def test_a_reading_replaced_before_the_decision_fails(self):
        self.story.sense(10, CO2, "ppm", 5)
        self.story.sense(12, CO2, "ppm", 6)
        self.story.commit("in time", 10, 11, ("rd", CO2, "ppm", 5))
        self.breaks()
        self.story.commit("too late", 10, 13, ("rd", CO2, "ppm", 5))
        self.breaks("valid-at-decision")

    def test_acting_before_the_decision_fails(self):
        self.story.act["t"] = 3.5
        self.breaks("act-only-after-commit")

    def test_acting_for_an_abort_fails(self):
        self.story.abort("k", 10, f'put {VENT} ("position", 9)')
        self.story.device(12, VENT, "act", "position", 9)
        self.breaks("act-only-after-commit")

    def test_a_half_applied_commit_fails(self):
        self.story.entries.remove(self.story.act)
        self.breaks("exactly-its-part")

    def test_a_kill_excuses_the_missing_lines_of_one_device_only(self):
        self.story.entries.remove(self.story.act)
        self.story.note("devices killed", 4.5, cells=[0])
        self.breaks()
        self.story.commit("k", 3, 4, ("put", VENT, "position", 9))
        self.breaks("exactly-its-part")

    def test_acting_twice_fails_but_holding_still_at_boot_passes(self):
        self.story.device(10, FAN, "boot")
        self.story.device(10, FAN, "act", "position", 7)
        self.breaks()
        self.story.device(11, FAN, "act", "position", 7)
        self.breaks("exactly-its-part")

    def test_an_output_that_differs_from_its_bag_fails(self):
        self.story.final[FAN] = [["position", 0]]
        self.breaks("exactly-its-part")

    def test_applied_before_the_act_fails(self):
        self.story.answer("fan", 4.5, {**self.story.body_of("fan"), "parts": [{"device": FAN, "state": "applied"}]})
        self.breaks("pending-until-applied")

    def test_pending_at_the_end_fails(self):
        self.story.answer("fan", 199, self.story.body_of("fan"), how="last look")
        self.breaks("pending-until-applied", "parts-told-in-time")


class Bounds(Case):
    def test_a_late_act_is_excused_only_by_an_outage_of_its_own_cell_within_the_bound(self):
        self.story.act["t"] = 16.5
        self.story.note("outage", 6, of="radio", cells=[1], start=5)
        self.story.note("outage", 3, of="radio", cells=[0], start=2.9)
        self.story.note("outage", 17, of="radio", cells=[0], start=16.2)
        self.breaks("action-bound")
        self.story.note("outage", 6, of="radio", cells=[0], start=5)
        self.breaks()

    def test_a_lock_of_over_30_s_fails(self):
        self.story.unlock["t"] = 33
        self.breaks()
        self.story.unlock["t"] = 33.2
        self.breaks("locks-end")

    def test_a_lock_that_never_ends_fails(self):
        self.story.entries.remove(self.story.unlock)
        self.breaks("locks-end")


class RulesAndProgress(Case):
    def test_a_lasting_match_must_fire_exactly_once(self):
        self.story.sense(10, CO2, "ppm", 1200)
        self.breaks("no-match-forgotten")
        self.story.fire("air", "once", 11, ("rd", CO2, "ppm", 1200))
        self.breaks()
        self.story.fire("air", "twice", 12, ("rd", CO2, "ppm", 1200))
        self.breaks("once-a-match")

    def test_an_event_that_never_fires_fails(self):
        self.story.sense(10, BUTTON, "press", 2)
        self.breaks("no-match-forgotten")

    def test_events_taken_out_of_order_fail(self):
        self.story.sense(5, BUTTON, "press", 2)
        self.story.fire("press", "overtaken", 9, ("get", BUTTON, "press", 2))
        self.story.device(10, BUTTON, "take", "press", 2)
        self.breaks("once-a-match")

    def test_needless_aborts_fail(self):
        self.story.abort("k", 10, 'rd a/census ("count", ?n)', shape="count")
        self.breaks("enough-commits")

    def consult(self, commits, aborts):
        self.story.sense(9, CO2, "ppm", 5)
        for n in range(commits):
            self.story.commit(f"read {n}", 10, 11, ("rd", CO2, "ppm", 5), shape="consult")
        for n in range(aborts):
            self.story.abort(f"lost {n}", 20, f'rd {CO2} ("ppm", ?p)', shape="consult", bag=CO2)

    def test_a_read_may_abort_if_its_sensor_changed_while_it_ran(self):
        self.consult(commits=2, aborts=1)
        self.story.device(20.5, CO2, "sample", "ppm", 6)
        self.breaks()

    def test_a_change_before_or_after_it_is_no_excuse(self):
        self.consult(commits=2, aborts=1)
        self.story.device(19.9, CO2, "sample", "ppm", 6)
        self.story.device(21.1, CO2, "sample", "ppm", 7)
        self.breaks("enough-commits")

    def test_most_reads_must_commit_however_the_sensor_changes(self):
        self.consult(commits=3, aborts=2)
        self.story.device(20.5, CO2, "sample", "ppm", 6)
        self.breaks("enough-commits")

    def test_a_slow_read_has_no_excuse(self):
        self.consult(commits=2, aborts=0)
        self.story.abort("slow", 20, f'rd {CO2} ("ppm", ?p)', shape="consult", bag=CO2)
        next(entry for entry in self.story.entries if entry["kind"] == "request" and entry["key"] == "slow")["t"] = 19
        self.story.device(20.5, CO2, "sample", "ppm", 6)
        self.breaks("enough-commits")

    def test_a_node_that_died_by_itself_fails(self):
        self.story.note("trouble", 10, what="coordinator-1 exited by itself with 70")
        self.breaks("recovers")

    def test_a_run_cut_short_fails(self):
        self.story.entries.pop()
        self.breaks("recovers")
