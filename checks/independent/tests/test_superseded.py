"""Legal and spoiled records of firings and stages that a `safety` put supersedes."""

import unittest

from drive.backlog import Backlog

from .histories import BUTTON, CO2, FAN, VENT, Case, Story

OPEN, RECEIPT = ("put", VENT, "position", 9), ("put", "a/log", "receipt", 9)
FORGOTTEN = "explicit-result", "no-match-forgotten"


def command(story, t, value=10, priority="safety", device=VENT):
    story.commit("newer", t, t + 0.1, ("put", device, "position", value), priority=priority)
    story.device(t + 0.2, device, "act", "position", value)
    story.final[device] = [["position", value]]


class Presses(Case):
    def setUp(self):
        super().setUp()
        self.story.site["devices"]["b/button"] = self.story.site["devices"][BUTTON]
        self.story.site["rules"]["open"] = ['get b/button ("press", ?id)', f'put {VENT} ("position", ?id)']
        self.story.sense(10, "b/button", "press", 20)

    def supersede(self, t=12, bag=VENT, **more):
        self.story.fail("open", t, "superseded", bag=bag, **more)

    def test_a_newer_safety_put_ends_it_if_that_is_recorded(self):
        command(self.story, 11)
        self.breaks("no-match-forgotten")
        self.supersede()
        self.breaks()

    def test_no_other_put_does(self):
        for spoiled in ({"t": 9}, {"t": 13}, {"t": 11, "priority": "manual"}, {"t": 11, "value": 20}, {"t": 11, "device": FAN}):
            with self.subTest(spoiled):
                self.setUp()
                command(self.story, **spoiled)
                self.supersede(bag=spoiled.get("device", VENT))
                self.breaks(*FORGOTTEN)

    def test_each_queued_press_needs_its_own_record(self):
        self.story.sense(10.5, "b/button", "press", 21)
        command(self.story, 11)
        self.supersede()
        self.breaks("no-match-forgotten")
        self.supersede(12.1, detail='it was for ("press", 21)')
        self.breaks()
        self.supersede(12.2)
        self.breaks("explicit-result")

    def test_a_firing_for_a_press_after_the_put_is_not_superseded(self):
        command(self.story, 11)
        self.story.sense(11.5, "b/button", "press", 21)
        self.supersede()
        self.supersede(12.1)
        self.breaks(*FORGOTTEN)

    def test_a_newer_press_does_not_go_with_the_one_that_it_was_queued_behind(self):
        for pressed, broken in ((11.5, FORGOTTEN), (12.05, FORGOTTEN)):
            self.setUp()
            command(self.story, 11)
            self.story.sense(pressed, "b/button", "press", 21)
            self.supersede()
            self.supersede(12.1, detail='it was for ("press", 21)')
            self.breaks(*broken)

    def test_an_older_put_does_not_count_whatever_outage_there_was(self):
        for start, is_replaced, broken in ((10.5, False, FORGOTTEN), (7, False, FORGOTTEN), (13, False, FORGOTTEN), (10.5, True, FORGOTTEN)):
            self.setUp()
            command(self.story, 6)
            if is_replaced:
                self.story.commit("lesser", 8, 8.1, ("put", VENT, "position", 11))
                self.story.device(8.2, VENT, "act", "position", 11)
                self.story.final[VENT] = [["position", 11]]
            self.story.note("outage", start + 0.5, start=start, of="coordinators", cells=None)
            self.supersede()
            self.breaks(*broken)

    def test_a_superseded_press_must_not_fire_later(self):
        command(self.story, 11)
        self.supersede()
        self.story.fire("open", "late", 13, ("get", "b/button", "press", 20), ("put", VENT, "position", 20))
        self.assertIn("explicit-result", self.story.broken())

    def test_it_is_decided_in_time_only_within_the_deadline(self):
        for told, broken in ((12, ()), (16, ("keeps-serving",))):
            self.setUp()
            self.story.note("stretch", 30, start=9, what="cut")
            command(self.story, 11)
            self.supersede(told)
            self.breaks(*broken)


class Readings(Case):
    def setUp(self):
        super().setUp()
        self.story.site["rules"]["air"].append(f'put {VENT} ("position", ?p)')
        self.story.sense(10, CO2, "ppm", 1100)
        self.story.fail("air", 12, "superseded", bag=VENT)

    def test_a_match_from_before_the_put_ends(self):
        command(self.story, 11)
        self.breaks()

    def test_one_from_after_it_does_not(self):
        command(self.story, 9)
        self.breaks(*FORGOTTEN)
        self.story.note("outage", 11, start=10.5, of="coordinators", cells=None)  # One building keeps its own order.
        self.breaks(*FORGOTTEN)

    def test_the_next_reading_must_fire(self):
        command(self.story, 11)
        self.story.sense(13, CO2, "ppm", 1200)
        self.breaks("no-match-forgotten")


class RestOfAStage(Case):
    def supersede(self, txn, *stage):
        self.story.commit(txn, 10, 11, RECEIPT, "then", *stage)
        self.story.final["a/log"] = [["receipt", 9]]
        command(self.story, 11.5)
        self.story.follow(txn, "given up", 11.6, outcome="aborted", reason="superseded", bag=VENT)

    def acknowledge(self, txn, t):
        self.story.note("acknowledge", t + 0.1, sent=t, alarm={"kind": "dropped", "subject": VENT, "text": f"of its part of {txn}, put"})

    def test_another_command_goes_on_after_the_acknowledgement_and_not_before(self):
        start = "put", FAN, "position", 8
        for acknowledged, broken in ((14, []), (16, ["then-order"])):
            self.setUp()
            self.supersede("a.1.1", OPEN, start)
            self.acknowledge("a.1.1", acknowledged)
            self.breaks("then-order")
            self.story.follow("a.1.1", "rest", 15, start)
            self.story.device(15.5, FAN, "act", "position", 8)
            self.story.final[FAN] = [["position", 8]]
            self.breaks(*broken)

    def test_a_last_command_that_is_alone_has_an_alarm_only_away_from_its_home(self):
        for txn, broken in (("b.1.1", []), ("a.1.1", ["then-order"])):
            self.setUp()
            self.supersede(txn, OPEN)
            self.acknowledge(txn, 14)
            self.breaks(*broken)


class StagesBehind(Case):
    def setUp(self):
        super().setUp()
        self.story.commit("k", 10, 11, ("put", FAN, "position", 8), "then", OPEN, "then", RECEIPT)
        self.story.device(12, FAN, "act", "position", 8)
        self.story.final[FAN] = [["position", 8]]
        command(self.story, 11.5)
        self.story.follow("k", "given up", 11.6, outcome="aborted", reason="superseded")

    def acknowledge(self, t, txn="k", subject=VENT):
        self.story.note("acknowledge", t + 0.1, sent=t, alarm={"kind": "dropped", "subject": subject, "text": f"of its part of {txn}, put"})

    def carry_out(self, t):
        self.story.follow("k", "last", t, RECEIPT)
        self.story.final["a/log"] = [["receipt", 9]]

    def test_it_must_go_on_after_the_acknowledgement(self):
        self.acknowledge(14)
        self.breaks("then-order")
        self.carry_out(15)
        self.breaks()

    def test_it_goes_on_neither_without_one_nor_before_it(self):
        self.carry_out(13)
        self.breaks("then-order")
        self.acknowledge(14)
        self.breaks("then-order")

    def test_no_other_part_has_the_alarm(self):
        for other in ({"txn": "fan"}, {"subject": FAN}):
            self.setUp()
            self.acknowledge(14)
            self.carry_out(15)
            self.acknowledge(14, **other)
            self.breaks("then-order")

    def test_a_restore_takes_back_just_what_waited_at_the_backup(self):
        item = list(RECEIPT[1:])
        for taken, waits, is_restored, is_right in (
            (13, True, False, True), (13, True, True, False), (13, False, True, False),
            (20, False, True, True), (20, False, False, False), (20, True, False, False),
        ):
            with self.subTest(taken=taken, waits=waits, is_restored=is_restored):
                self.setUp()
                self.acknowledge(14)
                self.carry_out(15)
                self.story.note("backup", taken + 0.5, sent=taken, items=[item], waiting=[item] * waits)
                self.story.note("restored", 201, bag="a/log", tuples=[item[1:]] * is_restored)
                self.assertEqual(is_right, "exact-restore" not in self.story.broken())


class Settling(unittest.TestCase):
    def test_each_record_ends_the_wait_for_one_press(self):
        story = Story()
        for press in (20, 21):
            story.sense(10, BUTTON, "press", press)
        story.fail("press", 12, "superseded")
        backlog = Backlog(story.entries)
        backlog.has_moved()
        self.assertEqual([21], backlog.unfinished())
