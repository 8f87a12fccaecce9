"""Legal and spoiled histories of early events, and of the wing's record as a whole."""

from judge import wing
from judge.history import Unjudged

from .wing_histories import WingCase, op

BUTTON, SMOKE, LAMP = "w/hall/button", "w/hall/smoke", "w/hall/lamp"


class EarlyEvents(WingCase):
    """There is smoke from 10 s to 20 s."""

    def setUp(self):
        super().setUp()
        for t, level in ((1, -1), (10, 2), (20, -3)):
            self.sense(t, SMOKE, "level", level)

    def fire(self, pressed, t, level):
        self.sense(pressed, BUTTON, "press", 77)
        self.decide(t, op("get", BUTTON, "press", 77), op("rd", SMOKE, "level", level), op("put", LAMP, "position", 77), rule="rearm")
        self.move(t + 0.1, LAMP, 77)

    def test_a_press_after_the_smoke_passes(self):
        self.fire(20.02, 21, -3)
        self.breaks()

    def test_a_press_that_is_served_before_the_smoke_passes(self):
        self.fire(5, 6, -1)
        self.breaks()

    def test_a_press_just_before_the_smoke_clears_fails(self):
        self.fire(19.98, 21, -3)
        self.breaks("no-early-events")

    def test_a_press_that_has_waited_through_the_smoke_fails(self):
        self.fire(5, 21, -3)
        self.breaks("no-early-events")

    def test_a_discard_must_be_recorded(self):
        self.sense(15, BUTTON, "press", 77)
        self.decide(16, op("get", BUTTON, "press", 77), rule="(superseded event)")
        self.breaks("no-early-events")
        self.decide(15.9, reason="discarded", rule="rearm", detail='it discarded the event ("press", 77)')
        self.breaks()


class Whole(WingCase):
    def test_a_commit_that_the_history_lacks_fails(self):
        self.ask(10)
        self.breaks()
        self.decisions.clear()
        self.breaks("wing-answers-agree")

    def test_two_answers_to_a_key_fail(self):
        body = self.ask(10)
        self.note("answer", 11, key=body["key"], how="look", status=200, body={**body, "outcome": "aborted"})
        self.breaks("wing-answers-agree")

    def test_an_event_is_taken_exactly_once(self):
        self.sense(5, "w/ward/panel", "trip", 9)
        for broken in (["wing-answers-agree"], [], ["wing-answers-agree"]):
            self.breaks(*broken)
            self.decide(6, op("get", "w/ward/panel", "trip", 9), rule="isolate")

    def test_a_wing_in_which_nothing_happened_fails(self):
        self.assertIn("nothing in the wing was proven", list(wing.wing_is_exercised(self.history())))

    def test_a_history_with_a_gap_is_not_judged(self):
        history = self.history()
        history.all("wing")[0]["entries"][-1]["missed"] = 1
        self.assertRaises(Unjudged, list, wing.wing_answers_agree(history))
