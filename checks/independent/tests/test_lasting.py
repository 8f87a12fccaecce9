"""Good and bad histories for missed matches, shared votes, batteries, lasting faults and upgrades."""

from .histories import BUTTON, CO2, FAN, PUMP, Case


class Missed(Case):
    def pulse(self, t):
        self.story.sense(t, CO2, "ppm", 1000 + t)
        self.story.sense(t + 0.1, CO2, "ppm", -t)

    def alarm(self, count):
        self.story.note("alarms", 199, building="a", alarms=[{"kind": "missed", "subject": "air", "count": count}][:count])

    def test_a_match_that_leaves_no_trace_fails(self):
        self.pulse(10)
        self.breaks("no-silent-miss")
        self.story.fail("air", 11, "missed")
        self.breaks()

    def test_one_attempt_does_not_stand_for_two_matches(self):
        self.pulse(10)
        self.pulse(12)
        self.story.fail("air", 13, "missed")
        self.breaks("no-silent-miss")
        self.story.fail("air", 14, "nok")
        self.breaks()

    def test_an_attempt_does_not_stand_for_a_later_match(self):
        self.story.fail("air", 9, "failover")
        self.pulse(10)
        self.breaks("no-silent-miss")

    def test_a_safety_rule_needs_its_alarm_too(self):
        self.story.site["priorities"]["air"] = "safety"
        self.pulse(10)
        self.story.fail("air", 11, "missed")
        self.alarm(0)
        self.breaks("no-silent-miss")
        self.alarm(1)
        self.breaks()
        self.alarm(2)
        self.breaks("missed-is-true")

    def test_a_when_for_match_counts_only_if_it_lasted(self):
        self.story.site["for_s"]["air"] = 1
        self.pulse(10)
        self.breaks()
        self.story.sense(20, CO2, "ppm", 1020)
        self.story.sense(25, CO2, "ppm", 5)
        self.breaks("no-silent-miss")

    def test_a_match_that_committed_must_not_be_called_missed(self):
        self.pulse(10)
        self.story.fire("air", "a", 10.05, ("rd", CO2, "ppm", 1010))
        self.breaks()
        self.story.fail("air", 11, "missed")
        self.breaks("missed-is-true")

    def test_a_rule_with_an_alarm_line_needs_its_alarm_at_any_priority(self):
        self.story.site["rules"]["air"] = [*self.story.site["rules"]["air"], 'alarm "stale air"']
        self.pulse(10)
        self.story.fail("air", 11, "missed")
        self.alarm(0)
        self.breaks("no-silent-miss")

    def fired(self, priority):
        self.story.site["priorities"]["air"] = priority
        self.story.sense(10, CO2, "ppm", 1200)
        self.story.fire("air", "first", 11, ("rd", CO2, "ppm", 1200))

    def repeat(self, t, unheard=CO2):
        self.story.fire("air", f"at {t}", t, ("rd", CO2, "ppm", 1200), may_be_repeat=True, unheard=[unheard])

    def test_a_safety_rule_may_repeat_only_after_its_sensor_was_blind(self):
        self.fired("safety")
        self.repeat(21)
        self.breaks("once-a-match")
        self.story.device(20, CO2, "boot")
        self.breaks()

    def test_a_repeat_must_name_the_blind_sensor(self):
        self.fired("safety")
        self.story.device(20, CO2, "boot")
        self.repeat(21, FAN)
        self.breaks("once-a-match")

    def test_one_blind_time_excuses_one_repeat(self):
        self.fired("safety")
        self.story.device(20, CO2, "boot")
        self.repeat(21)
        self.repeat(30)
        self.breaks("once-a-match")

    def test_a_flagged_commit_excuses_no_plain_repeat_of_itself(self):
        self.fired("safety")
        self.story.device(20, CO2, "boot")
        self.story.sense(20.5, CO2, "ppm", 1300)
        self.story.fire("air", "flagged", 21, ("rd", CO2, "ppm", 1300), may_be_repeat=True, unheard=[CO2])
        self.breaks()
        self.story.fire("air", "plain", 22, ("rd", CO2, "ppm", 1300))
        self.breaks("once-a-match")

    def test_a_doubtful_miss_must_name_the_sensor(self):
        self.fired("normal")
        self.story.device(20, CO2, "boot")
        self.story.fail("air", 21, "missed", may_have_missed=True, unheard=[])
        self.breaks("missed-is-true")

    def test_a_doubtful_miss_needs_its_cause_before_it(self):
        self.fired("normal")
        self.story.fail("air", 21, "missed", may_have_missed=True, unheard=[CO2])
        self.story.device(40, CO2, "boot")
        self.breaks("missed-is-true")

    def test_a_repeat_alarm_needs_two_commits_of_one_reading(self):
        self.fired("safety")
        self.story.note("alarms", 200, building="a", alarms=[{"kind": "repeat", "subject": "air", "count": 1}])
        self.breaks("once-a-match")

    def test_no_other_priority_may_repeat(self):
        self.fired("normal")
        self.story.device(20, CO2, "boot")
        self.repeat(21)
        self.breaks("once-a-match")

    def test_each_match_that_may_have_been_missed_needs_a_blind_time(self):
        self.fired("normal")
        self.story.fail("air", 21, "missed", may_have_missed=True, unheard=[CO2])
        self.breaks("missed-is-true")
        self.story.device(20, CO2, "boot")
        self.breaks()
        self.story.fail("air", 22, "missed", may_have_missed=True, unheard=[CO2])
        self.breaks("missed-is-true")

    def test_only_matches_from_before_an_upgrade_are_excused(self):
        self.story.note("upgrade", 15)
        self.pulse(10)
        self.breaks()
        self.pulse(20)
        self.breaks("no-silent-miss")


class Votes(Case):
    def test_a_held_sample_may_be_two_seconds_old_and_no_more(self):
        self.story.sense(10, CO2, "ppm", 5)
        self.story.device(10, CO2, "sample", "ppm", 5)
        self.story.device(11, CO2, "sample", "ppm", 6)
        self.story.commit("first", 11, 12.9, ("rd", CO2, "ppm", 5))
        self.breaks()
        self.story.commit("second", 11, 13.1, ("rd", CO2, "ppm", 5))
        self.breaks("fresh-votes")

    def test_a_replaced_reading_is_excused_only_for_the_release_that_was_known_to_give_it(self):
        self.story.sense(10, CO2, "ppm", 5)
        self.story.sense(11, CO2, "ppm", 6)
        self.story.commit("k", 12, 13, ("rd", CO2, "ppm", 5), shape="consult")
        upgrade = self.story.note("upgrade", 14)
        self.breaks()
        upgrade["t"] = 12
        self.breaks("valid-at-decision")

    def test_the_old_release_is_not_excused_a_reading_that_was_never_published(self):
        self.story.note("stimulus", 10, sent=10, device=CO2, tuple=["ppm", 5])
        self.story.sense(11, CO2, "ppm", 6)
        self.story.commit("k", 12, 13, ("rd", CO2, "ppm", 5), shape="consult")
        self.story.note("upgrade", 14)
        self.breaks("valid-at-decision")

    def test_the_old_release_is_not_excused_a_reading_that_a_later_line_used(self):
        self.story.sense(10, CO2, "ppm", 5)
        self.story.sense(11, CO2, "ppm", 6)
        self.story.commit("k", 12, 13, ("rd", CO2, "ppm", 5))
        self.story.note("upgrade", 14)
        self.breaks("valid-at-decision")

    def test_an_offer_is_a_lock_that_must_end(self):
        self.story.device(10, CO2, "offer")
        self.breaks("locks-end")
        self.story.device(11, CO2, "unlock")
        self.breaks()


class Parts(Case):
    def look(self, t, state):
        self.story.answer("fan", t, {**self.story.body_of("fan"), "parts": [{"device": FAN, "state": state}]}, how="look")

    def test_a_part_may_lag_its_bound_by_five_seconds(self):
        self.look(20, "overdue")
        self.breaks()
        self.look(22, "overdue")
        self.breaks("parts-told-in-time")

    def test_overdue_before_the_bound_fails(self):
        self.look(15, "overdue")
        self.breaks("parts-told-in-time")


class LongHolds(Case):
    def setUp(self):
        super().setUp()
        self.story.site["devices"][PUMP] = {"cell": 0, "wake_s": 2, "roles": {"speed": "held long"}, "max": {}}
        self.story.commit("k", 10, 11, ("hold", PUMP, "speed", 9), lines=[f'hold {PUMP} ("speed", 9) for 61000ms'])
        self.story.device(11.1, PUMP, "act", "speed", 9)
        self.story.device(30, PUMP, "boot")

    def test_a_long_hold_that_the_shard_ends_on_time_passes(self):
        self.story.fire("(end of hold)", "end", 72.1, ("release", PUMP, "speed"))
        self.story.device(72.2, PUMP, "act", "speed", 0)
        self.breaks()

    def test_a_long_hold_that_ends_at_a_boot_fails(self):
        self.story.device(30.1, PUMP, "act", "speed", 0)
        self.breaks("long-hold-lasts")

    def ends_after(self, t, shard_off_s, device_off_s):
        if shard_off_s:
            self.story.note("outage", 20 + shard_off_s, of="coordinators", cells=None, start=20)
        if device_off_s:
            self.story.note("outage", 29 + device_off_s, of="radio", cells=[0], start=29)
        self.story.device(t, PUMP, "act", "speed", 0)

    def test_a_long_hold_that_neither_its_device_nor_its_shard_could_count_may_be_that_much_late(self):
        self.ends_after(90, shard_off_s=18, device_off_s=20)
        self.breaks()

    def test_a_long_hold_that_is_later_than_its_shard_s_outage_explains_fails(self):
        self.ends_after(90, shard_off_s=2, device_off_s=20)
        self.breaks("long-hold-lasts")

    def test_a_long_hold_that_is_later_than_its_device_s_outage_explains_fails(self):
        self.ends_after(90, shard_off_s=18, device_off_s=2)
        self.breaks("long-hold-lasts")

    def test_an_outage_of_the_shard_alone_explains_nothing(self):
        self.ends_after(90, shard_off_s=18, device_off_s=0)
        self.breaks("long-hold-lasts")

    def test_a_long_hold_that_never_ends_fails(self):
        self.story.device(100, PUMP, "boot")
        self.breaks("long-hold-lasts")


class Batteries(Case):
    def command(self, key, t, reason, priority="normal"):
        self.story.abort(key, t, f'put {FAN} ("position", {t})', reason=reason, priority=priority, bag=FAN)

    def test_budget_needs_earlier_failures(self):
        self.command("refused", 20, "budget")
        self.breaks("budget-is-earned")
        self.command("failed", 10, "nok")
        self.breaks()

    def test_the_first_safety_request_is_never_refused_for_budget(self):
        self.command("failed", 10, "nok")
        self.command("refused", 20, "budget", "safety")
        self.breaks("budget-is-earned")
        self.command("earlier", 15, "nok", "safety")
        self.breaks()


class Service(Case):
    def press(self, t, decided):
        self.story.sense(t, BUTTON, "press", t)
        self.story.fire("press", f"p{t}", decided, ("get", BUTTON, "press", t))
        self.story.device(decided + 0.1, BUTTON, "take", "press", t)

    def test_presses_that_wait_for_the_end_of_a_cut_fail(self):
        self.story.note("stretch", 50, what="cut", start=10)
        self.press(20, 20.1)
        self.breaks()
        self.press(30, 50.1)
        self.breaks("keeps-serving")

    def test_far_links_do_not_excuse_a_rule_with_stages(self):
        self.story.note("stretch", 50, what="far", start=10)
        self.story.site["rules"]["staged"] = ['get b/button ("press", ?id)', "then"]
        self.story.note("stimulus", 20, sent=20, device="b/button", tuple=["press", 20])
        self.press(21, 21.1)
        self.breaks("keeps-serving")

    def test_a_stretch_without_a_press_proves_nothing(self):
        self.story.note("stretch", 50, what="cut", start=10)
        self.breaks("keeps-serving")

    def test_a_rule_that_rests_long_after_an_outage_fails(self):
        self.press(20, 130)
        self.story.note("back", 100, what="no-gateways")
        self.breaks("rules-resume")
        self.story.fail("press", 105, "budget")
        self.assertIn("rules-resume", self.story.broken())
        self.story.fail("press", 106, "unreachable")
        self.assertNotIn("rules-resume", self.story.broken())

    def test_a_status_that_hides_a_dead_coordinator_fails(self):
        status = self.story.note("spare", 50, coordinators=5, dead=["one"], failures_to_spare=1, safe=["two"])
        self.breaks()
        status["dead"].append("three")
        self.breaks("true-spare")
        status["failures_to_spare"] = 0
        self.breaks("true-spare")
