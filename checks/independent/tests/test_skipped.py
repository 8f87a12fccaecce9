"""Two matches that share one record, as they may only among skipped readings."""

from .histories import CO2, Case


class SkippedReadings(Case):
    def setUp(self):
        super().setUp()
        for t, ppm in enumerate((1001, 1, 1002, 2), 10):
            self.story.sense(t, CO2, "ppm", ppm)
        self.alarm = {"kind": "skipped", "subject": "a"}
        self.story.note("alarms", 200, building="a", alarms=[self.alarm])
        self.story.fail("air", 30, "missed", may_have_missed=True, unheard=[CO2])

    def test_a_summary_with_its_alarm_passes(self):
        self.breaks()

    def test_the_alarm_of_another_building_is_no_excuse(self):
        self.alarm["subject"] = "b"
        self.breaks("no-silent-miss", "missed-is-true")

    def test_no_reading_of_a_safety_rule_may_be_skipped(self):
        self.story.site["priorities"]["air"] = "safety"
        self.breaks("no-silent-miss", "missed-is-true")

    def test_no_reading_of_a_rule_that_changes_another_building_may_be_skipped(self):
        self.story.site["rules"]["air"].append('put b/fan ("position", 1)')
        self.breaks("no-silent-miss", "missed-is-true")

    def test_a_summary_excuses_no_match_from_long_before_it(self):
        self.story.sense(1, CO2, "ppm", 1003)
        self.story.sense(2, CO2, "ppm", 3)
        self.story.sense(3, CO2, "ppm", 1004)
        self.story.sense(4, CO2, "ppm", 4)
        self.breaks("no-silent-miss")

    def test_a_summary_excuses_no_later_match(self):
        self.story.sense(31, CO2, "ppm", 1003)
        self.story.sense(32, CO2, "ppm", 3)
        self.breaks("no-silent-miss")

    def test_the_newest_reading_must_still_fire(self):
        self.story.sense(29, CO2, "ppm", 1003)
        self.breaks("no-match-forgotten")


class UnreadAlarms(Case):
    def test_a_summary_is_no_false_miss_in_a_run_that_was_cut_short(self):
        """peak-records-a-false-miss"""
        for t, ppm in enumerate((1001, 1, 1002, 2), 10):
            self.story.sense(t, CO2, "ppm", ppm)
        self.story.fail("air", 30, "missed", may_have_missed=True, unheard=[CO2])
        self.breaks("missed-is-true", "no-silent-miss")
        self.story.forget("stock taken")
        self.breaks("recovers")
