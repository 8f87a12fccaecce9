"""Legal and illegal histories of a pump and its valve."""

from .histories import Case

RUNNING = [["valve", 100], ["pump", 80]]


class Interlocks(Case):
    def plant(self, *moves, exempt=(), requests=(), plant="x/plant-1"):
        self.story.note("interlocked", 50, plant=plant, moves=list(moves), exempt=list(exempt), requests=list(requests))

    def test_a_start_and_a_stop_in_the_right_order_pass(self):
        self.plant(*RUNNING, ["pump", -1], ["valve", -2], requests=[{"end": "committed", "values": [100, 80]}])
        self.assertEqual([], self.story.verdicts()["interlocks-hold"])

    def test_a_pump_that_starts_just_before_its_valve_opens_fails(self):
        self.plant(*RUNNING[::-1])
        self.breaks("interlocks-hold")

    def test_a_valve_that_falls_shut_under_a_running_pump_fails(self):
        self.plant(*RUNNING, ["valve", 0], ["pump", 0])
        self.breaks("interlocks-hold")

    def test_a_sound_plant_does_not_hide_a_broken_one(self):
        self.plant(["pump", 80])
        self.plant(*RUNNING, plant="x/plant-2")
        self.breaks("interlocks-hold")

    def test_a_safe_move_for_a_refused_request_fails(self):
        self.plant(["valve", 100], requests=[{"end": "aborted:nok", "values": [100, 80]}])
        self.breaks("interlocks-hold")

    def test_an_exempt_command_and_then_moves_towards_safe_pass(self):
        self.plant(*RUNNING, ["valve", -5], ["pump", 40], ["valve", 5], ["pump", 0], exempt=[-5])
        self.breaks()

    def test_a_faster_pump_after_an_exempt_command_fails(self):
        self.plant(*RUNNING, ["valve", -5], ["pump", 90], exempt=[-5])
        self.breaks("interlocks-hold")

    def test_an_exempt_command_excuses_no_later_start(self):
        self.plant(*RUNNING, ["valve", -5], ["pump", 0], ["pump", 40], exempt=[-5])
        self.breaks("interlocks-hold")
