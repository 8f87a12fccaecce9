"""Bad histories for `then`, holds, `else`, `set`, alarms and timers."""

from .histories import BUTTON, CO2, FAN, PUMP, VENT, Case

OPEN = ("put", VENT, "position", 9)


class Stages(Case):
    def setUp(self):
        super().setUp()
        self.story.commit("k", 10, 11, ("put", FAN, "position", 8), "then", OPEN)
        self.story.device(12, FAN, "act", "position", 8)
        self.story.final[FAN] = [["position", 8]]

    def carry_out(self, t):
        self.story.follow("k", "later", t, OPEN)
        self.story.device(t + 0.1, VENT, "act", "position", 9)

    def command(self, t, priority):
        self.story.commit("newer", t, t + 0.1, ("put", VENT, "position", 10), priority=priority)
        self.story.device(t + 0.2, VENT, "act", "position", 10)

    def supersede(self, t):
        self.story.follow("k", "later", t, outcome="aborted", reason="superseded")

    def test_a_stage_in_its_turn_passes(self):
        self.carry_out(13)
        self.breaks()

    def test_a_stage_before_the_last_was_applied_fails(self):
        self.carry_out(11.5)
        self.breaks("then-order")

    def test_a_stage_that_acts_without_its_follow_up_fails(self):
        self.story.device(11.5, VENT, "act", "position", 9)
        self.breaks("then-order", "act-only-after-commit")

    def test_a_forgotten_stage_fails(self):
        self.breaks("then-order")

    def test_a_stage_carried_out_twice_fails(self):
        self.carry_out(13)
        self.story.follow("k", "again", 13, OPEN)
        self.breaks("then-order")

    def test_a_follow_up_of_no_commit_fails(self):
        self.carry_out(13)
        self.story.follow("aborted", "stray", 13, ("put", "a/log", "x", 1))
        self.story.final["a/log"] = [["x", 1]]
        self.breaks("then-order")

    def test_a_stage_that_undoes_a_newer_command_fails(self):
        self.command(11.5, "safety")
        self.carry_out(13)
        self.breaks("then-order")

    def test_a_safety_command_supersedes_at_once_if_that_is_recorded(self):
        self.command(11.5, "safety")
        self.breaks("then-order")
        self.supersede(11.6)
        self.breaks()

    def test_another_command_must_not(self):
        self.command(11.5, "normal")
        self.supersede(11.6)
        self.breaks("then-order")

    def test_a_later_part_shown_as_applied_early_fails(self):
        self.carry_out(13)
        parts = [{"device": device, "state": "applied"} for device in (FAN, VENT)]
        self.story.answer("k", 12.5, {**self.story.body_of("k"), "parts": parts}, how="look")
        self.breaks("pending-until-applied")

    def look_last(self, vent):
        parts = [{"device": FAN, "state": "applied"}, {"device": VENT, "state": vent}]
        self.story.answer("k", 50, {**self.story.body_of("k"), "parts": parts}, how="last look")

    def test_a_superseded_part_is_final_and_a_pending_one_is_not(self):
        self.command(11.5, "safety")
        self.supersede(11.6)
        self.look_last("superseded")
        self.breaks()
        self.look_last("pending")
        self.breaks("pending-until-applied")

    def test_a_part_that_was_carried_out_is_not_superseded(self):
        self.carry_out(13)
        self.look_last("superseded")
        self.breaks("pending-until-applied")

    def test_a_part_of_a_device_that_stayed_whole_is_not_dropped(self):
        self.carry_out(13)
        self.look_last("dropped")
        self.breaks("pending-until-applied")

    def test_a_commit_that_ignores_its_then_fails(self):
        self.carry_out(13)
        self.story.commit("flat", 20, 21, ("put", "a/log", "x", 1), lines=["then", 'put a/log ("x", 1)'])
        self.story.final["a/log"] = [["x", 1]]
        self.breaks("whole-transaction")


class Holds(Case):
    def setUp(self):
        super().setUp()
        self.story.site["devices"][PUMP] = {"cell": 0, "wake_s": 2, "roles": {"mark": "actuator", "speed": "held"}, "max": {}}
        self.story.site["initial"].append([PUMP, "speed", 0])
        self.story.final[PUMP] = [["speed", 0]]
        self.order(10, "manual", "hold", 50, moves_to=50)

    def order(self, t, priority, verb, *value, lasts="", moves_to=None):
        line = f'{verb} {PUMP} ("speed"{"".join(f", {v}" for v in value)}){lasts}'
        ops = ("put", PUMP, "mark", t), (verb, PUMP, "speed", *value)
        self.story.commit(f"k{t}", t, t + 0.1, *ops, lines=[f'put {PUMP} ("mark", {t})', line], priority=priority)
        self.story.device(t + 0.2, PUMP, "act", "mark", t)
        if moves_to is not None:
            self.story.device(t + 0.2, PUMP, "act", "speed", moves_to)
        self.story.device(t + 0.2, PUMP, "unlock")

    def test_a_read_is_not_met_while_a_hold_has_a_value_that_does_not_fit(self):
        for rest, broken in (("50)", []), ("49)", ["highest-hold-wins"]), ("49) under holds", [])):
            with self.subTest(rest):
                self.setUp()
                lines = [f'put {PUMP} ("mark", 20)', f'rd {PUMP} ("speed", ?v <= {rest}']
                self.story.commit("look", 20, 20.1, ("put", PUMP, "mark", 20), ("rd", PUMP, "speed", 0), lines=lines)
                self.story.device(20.2, PUMP, "act", "mark", 20)
                self.breaks(*broken)

    def lapse(self, t):
        self.order(20, "safety", "hold", 60, lasts=" for 2000ms", moves_to=60)
        self.story.device(t, PUMP, "lapse", "speed", 60)
        self.story.device(t, PUMP, "act", "speed", 50)

    def name_holder(self, key, value):
        self.story.body_of(key)["ops"][1]["held_by"] = {"owner": "client", "priority": "manual", "value": value}

    def preempt(self):
        self.story.note("hold-guard", 1)
        self.order(20, "safety", "put", 30, moves_to=30)
        self.story.body_of("k20")["ops"].append(
            {"op": "release", "bag": PUMP, "tuple": ["speed"], "priority": "manual", "owner": "client", "preempts": True}
        )
        self.story.final[PUMP] = [["speed", 30]]

    def test_a_put_under_a_hold_waits_for_the_release(self):
        self.order(20, "safety", "put", 30)
        self.order(21, "normal", "release")
        self.order(22, "manual", "release", moves_to=30)
        self.story.final[PUMP] = [["speed", 30]]
        self.breaks()

    def test_a_masked_command_beside_another_change_fails_unless_it_may_go_under(self):
        self.story.note("hold-guard", 1)
        self.order(20, "normal", "hold", 30, lasts=" under holds")
        self.name_holder("k20", 50)
        self.breaks()
        self.order(21, "normal", "hold", 40)
        self.name_holder("k21", 50)
        self.breaks("highest-hold-wins")

    def test_a_masked_command_must_name_the_hold_that_stands(self):
        self.story.note("hold-guard", 1)
        self.order(20, "normal", "hold", 30, lasts=" under holds")
        self.breaks("highest-hold-wins")
        self.name_holder("k20", 49)
        self.breaks("highest-hold-wins")
        self.name_holder("k20", 50)
        self.breaks()

    def test_each_hold_that_a_safety_put_ended_needs_its_alarm_and_no_other_has_one(self):
        self.preempt()
        alarm = {"kind": "hold-ended", "subject": PUMP, "text": "a safety put has ended the manual hold of client on speed"}
        alarms = self.story.note("alarms", 200, building="a", alarms=[])["alarms"]
        self.breaks("ended-holds-are-told")
        alarms.append({**alarm, "count": 1})
        self.breaks()
        alarms[0]["count"] = 2
        self.breaks("ended-holds-are-told")

    def test_a_safety_put_that_leaves_a_lesser_hold_fails(self):
        self.story.note("hold-guard", 1)
        self.order(20, "safety", "put", 30, lasts=" under holds")
        self.story.final[PUMP] = [["speed", 30]]
        self.breaks("highest-hold-wins")

    def test_only_a_safety_put_may_end_anothers_hold(self):
        self.preempt()
        self.breaks()
        next(entry for entry in self.story.entries if entry.get("key") == "k20" and "lines" in entry)["priority"] = "manual"
        self.breaks("highest-hold-wins")

    def test_a_lower_hold_that_moves_the_output_fails(self):
        self.order(20, "comfort", "hold", 30, moves_to=30)
        self.breaks("highest-hold-wins")

    def test_a_higher_hold_that_does_not_fails(self):
        self.order(20, "safety", "hold", 30)
        self.order(21, "safety", "release")
        self.breaks("highest-hold-wins")

    def test_a_hold_lost_in_a_power_cut_fails(self):
        self.story.device(20, PUMP, "boot")
        self.story.device(20, PUMP, "act", "speed", 0)
        self.breaks("highest-hold-wins")

    def test_a_release_ends_only_its_owners_hold(self):
        self.order(20, "manual", "hold", 60, lasts=" as client:a", moves_to=60)
        self.order(21, "manual", "release", lasts=" as client:b")
        self.order(22, "manual", "release", lasts=" as client:a", moves_to=50)
        self.breaks()
        self.order(23, "manual", "release", lasts=" as client:a", moves_to=0)
        self.breaks("highest-hold-wins")

    def test_any_release_ends_a_hold_from_before_the_upgrade_and_no_later_one(self):
        self.story.note("upgrade", 15)
        self.order(20, "manual", "release", lasts=" as client:a", moves_to=0)
        self.breaks()
        self.order(21, "manual", "hold", 60, moves_to=60)
        self.order(22, "manual", "release", lasts=" as client:a", moves_to=0)
        self.breaks("highest-hold-wins")

    def test_a_list_that_hides_a_hold_fails(self):
        holds = [{"priority": "manual", "owner": "client", "value": 50}]
        shown = self.story.note("shown", 199, device=PUMP, outputs=[["speed", 50]], holds=holds)
        self.breaks()
        shown["outputs"] = [["speed", 0]]
        self.breaks("highest-hold-wins")
        shown.update(outputs=[["speed", 50]], holds=[])
        self.breaks("highest-hold-wins")

    def test_a_read_that_shows_the_hold_fails(self):
        self.story.final[PUMP] = [["speed", 50]]
        self.breaks("highest-hold-wins", "nothing-from-aborts")

    def test_a_timed_hold_that_ends_on_time_passes(self):
        self.lapse(22.2)
        self.breaks()

    def test_a_timed_hold_that_ends_early_fails(self):
        self.lapse(21)
        self.breaks("highest-hold-wins")

    def test_a_timed_hold_that_ends_late_fails_though_the_coordinators_were_away(self):
        self.lapse(30)
        self.story.note("outage", 30, of="coordinators", cells=None, start=21)
        self.breaks("highest-hold-wins")


class Else(Case):
    def refuse(self, limit, *ops):
        self.story.site["rules"]["gate"] = [
            f'get {BUTTON} ("press", ?id)', 'get a/census ("count", ?n)', f"if ?n < {limit}",
            'put a/census ("count", ?n + 1)', "else", 'set a/pool ("token", 100 + ?id)', 'alarm "refused", ?id',
        ]
        self.story.sense(10, BUTTON, "press", 2)
        taken = ("get", BUTTON, "press", 2), ("rd", "a/census", "count", 1)
        self.story.fire("gate", "g", 11, *taken, *ops, ("put", "a/pool", "token", 102), ("put", "alarms", "refused", 2))
        self.story.device(12, BUTTON, "take", "press", 2)
        self.story.final["a/pool"] = [["token", 102]]
        self.alarms = [{"kind": "raised", "subject": "gate", "text": "refused 2"}]
        self.story.note("alarms", 199, building="a", alarms=self.alarms)

    def test_else_for_a_false_if_passes(self):
        self.refuse(1, ("get", "a/pool", "token", 100))
        self.breaks()

    def test_else_for_a_true_if_fails(self):
        self.refuse(2, ("get", "a/pool", "token", 100))
        self.breaks("whole-transaction")

    def test_a_set_that_leaves_the_old_tuple_fails(self):
        self.refuse(1, ("none", "a/pool"))
        self.story.final["a/pool"].append(["token", 100])
        self.breaks("whole-transaction", "conservation")

    def test_a_lost_alarm_fails(self):
        self.refuse(1, ("get", "a/pool", "token", 100))
        self.alarms.clear()
        self.breaks("alarms-kept")

    def test_the_alarm_of_an_abort_fails(self):
        self.story.abort("k", 10, 'alarm "doomed", 5')
        self.story.note("alarms", 199, building="a", alarms=[{"kind": "raised", "subject": "k", "text": "doomed 5"}])
        self.breaks("alarms-kept")


class Crowds(Case):
    def count(self, *found):
        """Two events 30 ms apart, whose firings overlap and find these counts."""
        self.story.site["rules"]["enter"] = [
            f'get {BUTTON} ("press", ?id)', 'get a/census ("count", ?n)', 'put a/census ("count", ?n + 1)',
        ]
        for event, n in enumerate(found, 2):
            self.story.sense(10 + event * 0.03, BUTTON, "press", event)
            counted = ("get", "a/census", "count", n), ("put", "a/census", "count", n + 1)
            self.story.fire("enter", f"enter {event}", 11, ("get", BUTTON, "press", event), *counted)
            self.story.device(12, BUTTON, "take", "press", event)
        self.story.final["a/census"] = [["count", max(found) + 1]]

    def test_counting_in_order_passes(self):
        self.count(1, 2)
        self.breaks()

    def test_counting_out_of_order_fails_though_the_device_gave_them_up_in_order(self):
        self.count(2, 1)
        self.breaks("serial-order")

    def test_two_firings_that_find_one_count_fail(self):
        self.count(1, 1)
        self.breaks("no-tuple-taken-twice", "conservation", "committed-survives")


class Timers(Case):
    def air(self, sensed, value, fired=None):
        self.story.sense(sensed, CO2, "ppm", value)
        if fired:
            self.story.fire("air", f"air {value}", fired, ("rd", CO2, "ppm", value))

    def test_commits_closer_than_at_most_every_fail(self):
        self.story.site["every_s"]["air"] = 2
        self.air(10, 1001, fired=10.1)
        self.air(11, 1002, fired=12.1)
        self.breaks()
        self.air(13, 1003, fired=14)
        self.breaks("match-timing")

    def test_an_event_may_go_untaken_only_if_it_expires(self):
        self.story.sense(10, BUTTON, "press", 2)
        self.story.device(11, BUTTON, "expire", "press", 2)
        self.breaks("no-match-forgotten", "no-silent-miss")
        self.story.site["taken_within_s"]["press"] = 2
        self.breaks("no-silent-miss")
        self.story.fail("press", 11.1, "nok")
        self.breaks()
        self.story.fire("press", "expired", 11.5, ("get", BUTTON, "press", 2))
        self.story.device(12, BUTTON, "take", "press", 2)
        self.breaks("events-expire")

    def test_an_event_taken_long_after_its_time_fails(self):
        self.story.site["taken_within_s"]["press"] = 2
        self.story.sense(10, BUTTON, "press", 2)
        self.story.fire("press", "late", 15, ("get", BUTTON, "press", 2))
        self.story.device(15, BUTTON, "take", "press", 2)
        self.breaks("events-expire")

    def test_when_for_starts_afresh_only_after_a_reading_that_does_not_fit(self):
        self.story.site["for_s"]["air"] = 2
        self.air(10, 1001)
        self.air(11, 1002, fired=12)
        self.breaks()
        self.air(13, 5)
        self.air(14, 1003, fired=15)
        self.breaks("match-timing")
