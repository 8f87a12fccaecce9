"""Bad histories for site edits, disabling, replacing, backups, history and health."""

from .histories import BUTTON, FAN, VENT, Case


class Edits(Case):
    def setUp(self):
        super().setUp()
        editions = [["a/editions", "edition", n] for n in (0, 1)]
        self.story.site["initial"] += editions
        self.story.final["a/editions"] = [edition[1:] for edition in editions]
        self.story.site["rules"]["edited"] = [f'get {BUTTON} ("press", ?id)', 'rd a/editions ("edition", ?edition)']
        self.story.note("edit asked", 20, edition=1)
        self.story.note("edit", 21, version=2, why="edit")

    def press(self, t, edition):
        self.story.sense(t, BUTTON, "press", t)
        self.story.fire("edited", f"e{t}", t + 0.1, ("get", BUTTON, "press", t), ("rd", "a/editions", "edition", edition))
        self.story.device(t + 0.2, BUTTON, "take", "press", t)

    def test_the_old_text_may_run_only_until_the_edit_is_reported(self):
        self.press(20, 0)
        self.press(22, 1)
        self.breaks()
        self.press(23, 0)
        self.breaks("edits-take-effect")

    def test_the_text_that_a_rollback_removed_must_not_run(self):
        self.story.note("edit asked", 30, edition=0)
        self.story.note("edit", 31, version=3, why="roll back")
        self.press(32, 0)
        self.breaks()
        self.press(33, 1)
        self.breaks("edits-take-effect")

    def test_a_lost_version_fails(self):
        versions = [{"version": 1, "why": ""}, {"version": 2, "why": "edit"}]
        self.story.note("versions", 199, versions=versions)
        self.breaks()
        versions.pop()
        self.breaks("edits-take-effect")

    def test_a_disabled_rule_fires_only_when_its_time_is_up(self):
        self.story.note("disable", 30.5, sent=30, rules=["edited"], for_s=3)
        self.press(34, 1)
        self.breaks()
        self.press(32, 1)
        self.breaks("disabled-rules-rest")


class Replacing(Case):
    def setUp(self):
        super().setUp()
        self.story.note("replace", 20, sent=19, device=VENT)

    def test_a_commit_on_the_old_unit_fails(self):
        self.story.commit("k", 21, 22, ("rd", VENT, "position", 0))
        self.breaks("old-unit-shut-out")

    def test_a_lock_in_the_old_unit_fails(self):
        self.story.device(21, VENT, "lock")
        self.story.device(22, VENT, "unlock")
        self.breaks("old-unit-shut-out")

    def test_a_device_without_a_unit_must_be_shown_as_silent_with_an_alarm(self):
        health = self.story.note("health", 199, states={VENT: "silent"})
        self.breaks("true-health")
        self.story.note("alarms", 199, building="a", alarms=[{"kind": "silent", "subject": VENT}])
        self.breaks()
        health["states"][VENT] = "ok"
        self.breaks("true-health")

    def test_a_device_that_voted_and_stays_silent_fails(self):
        self.story.commit("k", 21, 22, ("rd", FAN, "position", 7), shape="probe")
        health = self.story.note("health", 199, states={FAN: "ok", VENT: "unreachable"})
        self.breaks()
        health["states"][FAN] = "silent"
        self.breaks("true-health")


class Backups(Case):
    """The backup runs from 10 to 20, and so does a commit that moves the token and commands the vent."""

    def setUp(self):
        super().setUp()
        self.story.commit("k", 10, 20, ("get", "a/pool", "token", 100), ("put", "b/pool", "token", 101), ("put", VENT, "position", 9))
        self.story.device(21, VENT, "act", "position", 9)
        self.story.final.update({"a/pool": [], "b/pool": [["token", 101]]})
        self.before = [["a/pool", "token", 100], [VENT, "position", 0]]
        self.after = [["b/pool", "token", 101], [VENT, "position", 9]]

    def back_up(self, *items, count=1, sent=10, t=20):
        self.story.note("backup", t, sent=sent, items=[["a/census", "count", count], [FAN, "position", 7], *items])
        self.story.entries = [entry for entry in self.story.entries if entry["kind"] != "restored"]
        for bag, *pair in [["a/census", "count", count], *(item for item in items if item[0] != VENT)]:
            self.restored = self.story.note("restored", 199, bag=bag, tuples=[pair])

    def test_a_restore_that_keeps_a_later_tuple_or_loses_one_fails(self):
        self.back_up(*self.before)
        self.restored["tuples"].append(["token", 101])
        self.breaks("exact-restore")
        self.restored["tuples"].clear()
        self.breaks("exact-restore")

    def test_all_of_a_commit_or_none_passes(self):
        self.back_up(*self.before)
        self.back_up(*self.after)
        self.breaks()

    def test_a_token_in_both_buildings_fails(self):
        self.back_up(*self.after, self.before[0])
        self.breaks("whole-backup")

    def test_a_token_in_neither_fails(self):
        self.back_up(self.after[1])
        self.breaks("whole-backup")

    def test_the_token_without_the_command_fails(self):
        self.back_up(self.after[0], self.before[1])
        self.breaks("whole-backup")

    def test_a_backup_without_an_earlier_commit_fails(self):
        self.back_up(*self.before, count=0)
        self.breaks("whole-backup")

    def test_a_tuple_that_no_commit_put_fails(self):
        self.back_up(*self.before, ["a/log", "x", 1])
        self.breaks("whole-backup")

    def test_a_commit_from_the_future_fails(self):
        self.back_up(*self.after, sent=8, t=9)
        self.breaks("whole-backup")


class Past(Case):
    def setUp(self):
        super().setUp()
        self.story.commit("a.1.1", 10, 11, ("rd", "a/census", "count", 1))
        self.decision = ["a.1.1", "committed", self.story.body_of("a.1.1")["ops"]]
        self.past = self.story.note("past", 199, building="a", decisions=[self.decision], missed=0)

    def test_a_gap_must_be_owned_up_to(self):
        self.breaks()
        self.past["decisions"].clear()
        self.breaks("true-history")
        self.past["missed"] = 1
        self.breaks()

    def test_other_ops_fail(self):
        self.decision[2] = []
        self.breaks("true-history")

    def test_a_commit_listed_twice_fails(self):
        self.past["decisions"].append(self.decision)
        self.breaks("true-history")

    def test_a_commit_that_nobody_was_told_of_fails(self):
        self.past["decisions"].append(["a.1.2", "committed", []])
        self.breaks("true-history")


class Load(Case):
    def test_a_run_that_fell_short_of_its_rate_fails(self):
        load = self.story.note("load", 10, start=0, firings_a_second=0.1)
        self.breaks()
        load["firings_a_second"] = 1
        self.breaks("enough-commits")
