"""Good and bad histories for a rule that sends a changing reading to actuators in two buildings."""

from .histories import Case

SKY, LAMPS = "a/sky", ("a/lamp", "b/lamp")


class SentValues(Case):
    def setUp(self):
        super().setUp()
        site = self.story.site
        for name, roles in ((SKY, {"ppm": "sensor"}), *((lamp, {"position": "actuator"}) for lamp in LAMPS)):
            site["devices"][name] = {"cell": 0, "wake_s": 2, "roles": roles, "max": {}}
        site["rules"]["dim"] = [f'rd {SKY} ("ppm", ?id > 1000)', *(f'put {lamp} ("position", ?id)' for lamp in LAMPS)]
        site["senders"] = ["dim"]
        for t, value in ((10, 1010), (11, 1011)):
            self.story.sense(t, SKY, "ppm", value)
        self.fire(12, 1011)
        self.story.device(13, LAMPS[0], "act", "position", 1011)

    def fire(self, t, value):
        self.story.fire("dim", f"dim {t}", t, ("rd", SKY, "ppm", value), *(("put", lamp, "position", value) for lamp in LAMPS))

    def test_all_act_on_the_recorded_reading(self):
        self.story.device(13, LAMPS[1], "act", "position", 1011)
        self.breaks()

    def test_an_actuator_that_acts_on_the_value_it_voted_for_fails(self):
        self.story.device(13, LAMPS[1], "act", "position", 1010)
        self.assertIn("sent-values-arrive", self.story.broken())

    def test_an_actuator_that_passes_through_the_value_it_voted_for_fails(self):
        self.story.device(12.5, LAMPS[1], "act", "position", 1010)
        self.story.device(13, LAMPS[1], "act", "position", 1011)
        self.breaks("sent-values-arrive", "act-only-after-commit")

    def test_an_actuator_that_is_left_out_fails(self):
        self.assertIn("sent-values-arrive", self.story.broken())

    def test_an_actuator_that_ends_at_the_older_reading_fails(self):
        self.story.sense(12.2, SKY, "ppm", 1012)
        self.fire(12.5, 1012)
        self.story.device(14, LAMPS[0], "act", "position", 1012)
        self.story.device(13, LAMPS[1], "act", "position", 1012)
        self.story.device(14, LAMPS[1], "act", "position", 1011)
        self.assertIn("sent-values-arrive", self.story.broken())
