"""Legal and spoiled histories of devices that are dead, wiped or out of service."""

from .wing_histories import WingCase, op

DAMPER, PUMP, VALVE = "w/ward/damper", "w/skid/pump", "w/skid/valve"
HOLDER = {"priority": "manual", "owner": "client:a"}
ALARM = ["left-out", DAMPER, 1]


def put(position, bag=DAMPER, **more):
    return op("put", bag, "position", position, **more)


def hold(position, **more):
    return op("hold", DAMPER, "position", position, **HOLDER, **more)


def release(**more):
    return op("release", DAMPER, "position", **HOLDER, **more)


class Absence(WingCase):
    def setUp(self):
        super().setUp()
        self.line(0, DAMPER, "boot")

    def deliver(self, t, commit, command, position):
        self.decide(t, command, follows=commit["txn"], was_left_out=True)
        self.move(t + 0.1, DAMPER, position)
        self.devices[DAMPER]["tuples"] = [["position", position]]

    def replace(self, t, commit):
        self.decide(t, reason="superseded", follows=commit["txn"], was_left_out=True, bag=DAMPER)

    def order(self, device=DAMPER, leave_out=False):
        self.note("out of service", 15.1, device=device, leave_out=leave_out, sent=5, answered=5.1, lasts_until=15)


class LeftOut(Absence):
    def owe(self, health="silent", **fields):
        self.deliver(20, self.ask(10, put(7, left_out=health), **fields), put(7), 7)

    def test_a_command_that_is_told_and_delivered_passes(self):
        self.owe(parts={DAMPER: "left-out"})
        self.look(12, ALARM)
        self.breaks()

    def test_an_alarm_that_a_new_leader_has_lost_fails(self):
        self.owe()
        self.look(12, ALARM)
        self.look(13, term=2)
        self.breaks("left-out-is-told")

    def test_a_deposed_leader_need_not_know_the_alarm(self):
        self.owe()
        self.look(12)
        self.look(13, ALARM, term=2)
        self.breaks()

    def test_the_alarm_may_close_with_the_newer_command(self):
        self.replace(13, self.ask(10, put(7, left_out="silent")))
        self.ask(11, put(8))
        self.move(11.1, DAMPER, 8)
        self.devices[DAMPER]["tuples"] = [["position", 8]]
        look = self.look(12)
        self.breaks()
        look.update(sent=10.5, t=10.6)
        self.breaks("left-out-is-told")

    def test_an_alarm_that_outlasts_the_delivery_fails(self):
        self.owe()
        self.last_alarms.append(ALARM)
        self.breaks("left-out-is-told")

    def test_a_part_that_shows_applied_fails(self):
        self.owe(parts={DAMPER: "applied"})
        self.breaks("left-out-is-told")

    def test_a_plain_line_needs_an_operators_word(self):
        self.owe("out-of-service", lines="put …")
        self.order()
        self.breaks("left-out-is-told")
        self.entries[-1]["leave_out"] = True
        self.breaks()

    def test_out_of_service_with_no_order_fails(self):
        self.owe("out-of-service")
        self.breaks("left-out-is-told")

    def test_a_command_that_never_comes_fails(self):
        self.ask(10, put(7, left_out="silent"))
        self.breaks("left-out-is-delivered", "left-out-is-told")

    def test_a_second_delivery_fails(self):
        self.owe()
        self.deliver(21, self.decisions[0], put(7), 7)
        self.breaks("left-out-is-delivered")

    def test_a_delivery_of_another_value_fails(self):
        self.deliver(20, self.ask(10, put(7, left_out="silent")), put(8), 8)
        self.breaks("left-out-is-delivered")

    def test_a_replaced_command_passes(self):
        older, newer = (self.ask(t, put(t, left_out="silent")) for t in (10, 11))
        self.replace(11.1, older)
        self.deliver(20, newer, put(11), 11)
        self.breaks()

    def test_a_replaced_command_that_comes_all_the_same_fails(self):
        older, newer = (self.ask(t, put(t, left_out="silent")) for t in (10, 11))
        self.deliver(19, older, put(10), 10)
        self.deliver(20, newer, put(11), 11)
        self.breaks("left-out-is-delivered")

    def test_a_release_that_a_put_has_replaced_is_lost(self):
        self.ask(5, hold(5))
        self.move(5.1, DAMPER, 5)
        self.replace(11.1, self.ask(10, release(left_out="silent")))
        self.decide(20, put(7), follows=self.ask(11, put(7, left_out="silent"))["txn"], was_left_out=True)
        self.devices[DAMPER] = {"tuples": [["position", 7]], "holds": [{**HOLDER, "value": 5}]}
        self.breaks("left-out-is-delivered")

    def test_a_move_before_the_delivery_fails(self):
        self.owe()
        self.entries[-1]["t"] = 15
        self.breaks("outputs-follow-the-log")

    def test_a_move_may_go_unprinted_only_in_a_kill(self):
        self.ask(5, put(5))
        self.owe()
        self.breaks("outputs-follow-the-log")
        self.note("killed", 5.1, device=DAMPER, is_wiped=False)
        self.breaks()


class Wiped(Absence):
    def setUp(self):
        super().setUp()
        self.ask(5, hold(5))
        self.move(5.1, DAMPER, 5)
        self.note("killed", 6, device=DAMPER, is_wiped=True)
        self.note("revived", 15, device=DAMPER)
        self.line(15.9, DAMPER, "restore")

    def owe_two_puts(self):
        self.decide(19, release(), follows=self.ask(9, release(left_out="silent"))["txn"], was_left_out=True)
        self.replace(11.1, self.ask(10, put(10, left_out="silent")))
        self.deliver(20, self.ask(11, put(11, left_out="silent")), put(11), 11)

    def test_a_snapshot_may_carry_out_what_is_owed(self):
        self.owe_two_puts()
        self.move(16, DAMPER, 11)
        self.breaks()

    def test_a_snapshot_with_a_command_that_was_replaced_fails(self):
        self.owe_two_puts()
        self.move(16, DAMPER, 10)
        self.breaks("outputs-follow-the-log")

    def test_a_snapshot_without_the_released_hold_passes(self):
        self.deliver(20, self.ask(10, release(left_out="silent")), release(), 0)
        self.breaks()

    def test_a_snapshot_with_it_fails(self):
        self.deliver(20, self.ask(10, release(left_out="silent")), release(), 0)
        self.move(16, DAMPER, 5)
        self.breaks("released-holds-stay-gone")

    def test_a_hold_that_is_released_after_the_return_passes(self):
        self.move(16, DAMPER, 5)
        self.deliver(20, self.ask(15.5, release(left_out="silent")), release(), 0)
        self.breaks()


class OutOfService(Absence):
    def test_a_command_under_the_order_fails(self):
        self.ask(10, put(7, PUMP + "-2"))
        self.breaks()
        self.order(PUMP + "-2")
        self.breaks("out-of-service-keeps-away")

    def test_only_a_plain_line_may_be_refused(self):
        self.order()
        self.ask(10, reason="nok", bag=DAMPER, lines="put …")
        self.breaks()
        self.ask(11, reason="nok", bag=DAMPER)
        self.breaks("out-of-service-keeps-away")


class Interlock(Absence):
    def start(self, t, *ops):
        self.ask(t, put(80, PUMP), *ops)
        self.move(t + 0.1, PUMP, 80)

    def open_the_valve(self):
        self.ask(2, put(100, VALVE))
        self.move(2.1, VALVE, 100)

    def test_a_start_behind_an_open_valve_passes(self):
        self.open_the_valve()
        self.start(10)
        self.breaks()

    def test_a_start_against_a_shut_valve_fails(self):
        self.start(10)
        self.breaks("absent-at-its-worst")

    def test_a_start_fails_while_the_open_valve_is_out_of_service(self):
        self.open_the_valve()
        self.order(VALVE)
        self.start(10)
        self.breaks("absent-at-its-worst")

    def test_a_start_that_leaves_the_open_valve_out_fails(self):
        self.open_the_valve()
        self.start(10, put(100, VALVE, left_out="silent"))
        self.decide(20, put(100, VALVE), follows=self.decisions[-1]["txn"], was_left_out=True)
        self.breaks("absent-at-its-worst")
