"""Good and bad histories of what drills watch: a stage of timed holds, the life of an alarm, and a stalled log."""

from datetime import datetime, timezone

from .histories import Case


def seen(t):
    return [t - 0.05, t]


class Stages(Case):
    def setUp(self):
        super().setUp()
        self.pump, self.part = {"timed": True, "on": seen(24), "off": seen(30.2)}, {"device": "pump", "state": "applied"}
        self.stage = self.story.note(
            "stage", 50, txn="a.1.9", lasts_s=10, alarms=[], parts=[{"device": "valve", "state": "applied"}, self.part],
            moves={"valve": {"timed": True, "on": seen(20), "off": seen(30)}, "pump": self.pump},
        )

    def test_a_late_pump_that_stops_with_its_valve_passes(self):
        self.assertEqual([], self.story.verdicts()["held-together"])

    def test_a_late_pump_that_runs_its_whole_time_fails(self):
        self.pump["off"] = seen(34)
        self.breaks("held-together")

    def test_a_hold_that_never_ends_fails(self):
        self.pump["off"] = None
        self.breaks("held-together")

    def test_a_hold_that_moved_nothing_must_be_dropped_with_an_alarm(self):
        self.pump.update(on=None, off=None)
        self.breaks("held-together")
        self.part["state"] = "dropped"
        self.breaks("held-together")
        self.stage["alarms"] = ["dropped"]
        self.breaks()

    def test_a_dropped_hold_that_moved_fails(self):
        self.part["state"], self.stage["alarms"] = "dropped", ["dropped"]
        self.breaks("held-together")

    def test_a_command_with_no_time_may_not_be_dropped(self):
        self.pump.update(timed=False, on=None, off=None)
        self.part["state"], self.stage["alarms"] = "dropped", ["dropped"]
        self.breaks("held-together")

    def test_a_command_after_the_hold_must_be_told_in_its_part_and_by_an_alarm(self):
        self.pump.update(timed=False, off=None)
        self.breaks()
        self.pump["on"] = seen(31)
        self.breaks("held-together")
        self.part["apart"] = "it came after the valve's hold"
        self.breaks("held-together")
        self.stage["alarms"] = ["apart"]
        self.breaks()


class AlarmLives(Case):
    def setUp(self):
        super().setUp()
        self.life = self.story.note("alarm life", 50, alarm="leak 1", looks=[], acknowledge=[20, 21], end=[30, 31])
        for t, shown in ((9, []), (10, [["3", False]]), (20.5, [["3", False]]), (22, [["3", True]]), (32, [["3", True]]), (33, [])):
            self.look(t, shown)

    def look(self, t, shown, sent=None):
        self.life["looks"].append({"coordinator": 1, "sent": sent or t - 0.1, "t": t, "shown": shown})

    def test_an_alarm_that_is_marked_and_closes_after_its_cause_passes(self):
        self.assertEqual([], self.story.verdicts()["alarms-have-one-truth"])

    def test_a_slow_answer_may_be_from_when_it_was_asked(self):
        self.look(25, [], sent=8)
        self.look(40, [["3", False]], sent=19)
        self.breaks()

    def test_an_acknowledgement_that_closes_it_while_its_cause_lasts_fails(self):
        self.look(25, [])
        self.breaks("alarms-have-one-truth")

    def test_closing_it_unacknowledged_fails(self):
        self.life.update(acknowledge=[34, 35], looks=[look for look in self.life["looks"] if look["t"] not in (22, 32)])
        self.breaks("alarms-have-one-truth")

    def test_a_lost_mark_fails(self):
        self.look(25, [["3", False]])
        self.breaks("alarms-have-one-truth")

    def test_a_mark_that_nobody_made_fails(self):
        self.look(15, [["3", True]])
        self.breaks("alarms-have-one-truth")

    def test_a_new_id_fails(self):
        self.look(25, [["4", True]])
        self.breaks("alarms-have-one-truth")

    def test_coming_back_after_it_closed_fails(self):
        self.look(35, [["3", True]])
        self.breaks("alarms-have-one-truth")


class Stalls(Case):
    def setUp(self):
        super().setUp()
        self.fresh, self.stale = (
            {"txn": key, "key": key, "priority": "safety", "decided": datetime.fromtimestamp(t, timezone.utc).isoformat(), "vote_age_ms": ms}
            for key, t, ms in (("fresh", 19, 40), ("stale", 20.1, 3100))
        )
        self.stall = self.story.note("stall", 50, stalls=[[20, 23]], commits=[self.fresh, self.stale], actions=["stale"], alarms=["stale"])

    def test_a_stalled_commit_that_is_reported_passes(self):
        self.assertEqual([], self.story.verdicts()["stale-votes-are-told"])

    def test_a_stalled_commit_that_is_passed_off_as_fresh_fails(self):
        self.stale["vote_age_ms"] = 40
        self.stall.update(actions=[], alarms=[])
        self.breaks("stale-votes-are-told")

    def test_one_without_its_action_fails(self):
        self.stall["actions"] = []
        self.breaks("stale-votes-are-told")

    def test_a_stalled_commit_has_an_alarm_at_safety_and_only_there(self):
        self.stall["alarms"] = []
        self.breaks("stale-votes-are-told")
        self.stale["priority"] = "normal"
        self.breaks()

    def test_a_fresh_commit_that_is_reported_fails(self):
        self.stall["actions"].append("fresh")
        self.breaks("stale-votes-are-told")

    def test_stalls_that_caught_no_commit_prove_nothing(self):
        self.stall["commits"].remove(self.stale)
        self.assertIn("stale-votes-are-told", self.story.unjudged())
