"""Legal and spoiled records of stages that a `safety` put supersedes."""

from .histories import FAN, VENT, Case

OPEN, RECEIPT = ("put", VENT, "position", 9), ("put", "a/log", "receipt", 9)


def command(story, t, value=10, priority="safety", device=VENT):
    story.commit("newer", t, t + 0.1, ("put", device, "position", value), priority=priority)
    story.device(t + 0.2, device, "act", "position", value)
    story.final[device] = [["position", value]]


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
