"""A run that never settled, or ended early, is judged only by what it shows."""

from .histories import FAN, Case

COUNT = ("get", "a/census", "count", 1), ("put", "a/census", "count", 2)
MOVE = ("get", "a/pool", "token", 100), ("put", "a/pool", "token", 101)


class CommitsThatGoOn(Case):
    """The bags are listed from 199 to 200."""

    def test_those_after_the_listing_are_not_in_it(self):
        self.story.commit("a.1", 201, 202, *COUNT, *MOVE, ("put", FAN, "position", 8))
        self.story.device(203, FAN, "act", "position", 8)
        self.breaks()

    def test_a_listing_that_shows_a_later_commit(self):
        self.story.commit("a.1", 150, 202, *COUNT)
        self.story.final["a/census"] = [["count", 2]]
        self.assertLessEqual({"committed-survives", "conservation"}, self.story.broken())

    def test_one_during_the_listing_may_be_in_it_or_not(self):
        self.story.commit("a.1", 199, 199.5, *COUNT)
        self.breaks()
        self.story.final["a/census"] = [["count", 2]]
        self.breaks()
        self.story.final["a/census"] = [["count", 1], ["count", 2]]
        self.breaks("conservation")

    def test_one_before_the_listing_is_in_it_although_the_run_never_settled(self):
        self.story.note("unsettled", 190)
        self.story.commit("a.1", 197, 198, *COUNT)
        self.breaks("committed-survives", "conservation")

    def test_another_building_may_lag_for_30_s_but_only_if_the_run_never_settled(self):
        self.story.commit("b.1", 197, 198, *COUNT)
        self.breaks("committed-survives", "conservation")
        self.story.note("unsettled", 190)
        self.breaks()
        self.story.commit("b.2", 160, 161, *MOVE)
        self.breaks("committed-survives")


class EarlyEnds(Case):
    def test_without_a_backup_the_other_promises_are_judged(self):
        self.story.forget("stock taken")
        self.story.final["a/pool"] = []
        self.breaks("recovers", "committed-survives", "conservation")
        self.assertLessEqual({"whole-backup", "exact-restore"}, self.story.unjudged())

    def test_without_a_listing_no_tuple_is_called_lost(self):
        self.story.forget("listed", "stock taken")
        self.story.final = {}
        self.breaks("recovers")
        self.assertLessEqual({"committed-survives", "conservation"}, self.story.unjudged())

    def test_work_in_flight_is_wrong_only_in_a_run_that_was_not_cut_short(self):
        self.story.device(150, FAN, "lock")
        self.breaks("locks-end")
        self.story.forget("load ended", "listed", "stock taken")
        self.breaks("recovers")
        self.assertIn("locks-end", self.story.unjudged())

    def test_a_judge_that_fails_fails_alone(self):
        self.story.note("spare", 100)
        self.breaks("true-spare")
