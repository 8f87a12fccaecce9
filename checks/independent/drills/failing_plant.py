"""Drills on what the wing meets only by chance or never: a wait for a proof that outlasts its leader, and owed commands that latch or are restored."""

import time

from drive.node import wait_until

from .desk import PATIENCE_S
from .interlocks import without_power
from .plant import BOUND_S, STILL_S

FAN, DAMPER, BYPASS, GAUGE, VALVE = "x/lab/damper", "x/ward/damper-1", "x/ward/damper-2", "x/lab/gauge", "x/skid/valve"


def _line(verb, device, position=None, more=""):
    return f'{verb} {device} ("position"{f", {position}" if position else ""}){more}'


def proof_outlasts_its_leader(desk):
    """The leader dies during the wait, and then all coordinators do. The first time the proof comes afterward, and the second time never."""
    for within_s, is_proven in ((600, True), (BOUND_S, False)):
        mark = desk.record.stamp()
        desk.commit(
            *desk.resets(FAN), _line("put", FAN, mark), f'then when rd {GAUGE} ("pascal", {mark}) within {within_s}s',
            _line("put", DAMPER, mark), "else", _line("put", BYPASS, mark),
        )
        ends = time.monotonic() + within_s

        def moves():
            return [desk.annex.positions(device).count(mark) for device in (FAN, DAMPER, BYPASS)]

        wait_until("the fan", lambda: moves()[0], PATIENCE_S)
        desk.fail_over()
        desk.faults.cut_power(0)
        desk.cluster.wait_until_rejoined(desk.cluster.coordinators)
        waiting = moves()
        desk.expect("one-course-runs", "the moves during the wait", waiting, [1, 0, 0], *[[1, 0, 1]] * (time.monotonic() > ends - STILL_S))
        if is_proven:
            desk.annex.sense(GAUGE, "pascal", mark)
        course = [1, 1, 0] if is_proven else [1, 0, 1]
        desk.expect_within(2 * BOUND_S, "one-course-runs", "the moves after the wait", moves, course)
        desk.annex.sense(GAUGE, "pascal", mark)
        desk.fail_over()
        time.sleep(STILL_S)
        desk.expect("one-course-runs", "the moves after a reading that fits, and another failover", moves(), course)


def _owe(desk, *lines, **fields):
    answer = desk.commit(*lines, deadline_ms=20_000, **fields)
    desk.expect("left-out-is-told", f"whether {lines} left the dead valve out", any(op.get("left_out") for op in answer["ops"]), True)
    return answer


def _expect_valve(desk, what, position):
    def state():
        return [desk.annex.positions(VALVE)[-1], desk.must("GET", f"/v1/bags/{VALVE}").get("holds") or [], desk.alarms("left-out")]

    desk.expect_within(BOUND_S, "left-out-is-delivered", f"{what}: the valve, its holds and the alarms", state, [position, [], []])


def left_out_latch(desk):
    """A `safety` put leaves out a held valve. It latches at once, and ends the hold when the valve returns, even if it is reset first."""
    for is_reset in (False, True):
        held, safe, lesser = (desk.record.stamp() for _ in range(3))
        desk.carry_out(_line("hold", VALVE, held), priority="manual")
        with without_power(desk, VALVE):
            latch = _owe(desk, _line("put", VALVE, safe, " if able"), priority="safety")["txn"]
            desk.fail_over()
            answer = desk.run(_line("put", VALVE, lesser, " if able"))
            desk.expect("safety-stands", "a lesser put while the latching one is owed", [answer["end"], answer.get("latched_by")], ["aborted:nok", [latch]])
            if is_reset:
                _owe(desk, f"resets {latch}", _line("put", VALVE, lesser, " if able"))
        _expect_valve(desk, "after a reset" if is_reset else "after a `safety` put", lesser if is_reset else safe)
        desk.carry_out(*desk.resets(VALVE), _line("put", VALVE, lesser), priority="manual")


def owed_release_is_restored(desk):
    """A dead valve is owed a release. That outlasts an edit, and comes back with a backup after the valve has been held again."""
    base, held = desk.record.stamp(), desk.record.stamp()
    desk.carry_out(_line("put", VALVE, base))
    desk.carry_out(_line("hold", VALVE, held), priority="manual")
    with without_power(desk, VALVE):
        _owe(desk, _line("release", VALVE, more=" if able"), priority="manual")
        desk.annex.more_rules += f"bag x/spare-{held}\n"
        desk.apply()
        backup = desk.must("GET", "/v1/backup")
    _expect_valve(desk, "after an edit", base)
    desk.carry_out(_line("hold", VALVE, held), priority="manual")
    desk.must("PUT", "/v1/backup", backup)
    for building in desk.cluster.buildings():
        desk.resume(building)
    _expect_valve(desk, "after a restore", base)


DRILLS = (proof_outlasts_its_leader, left_out_latch)
LAST_DRILLS = (owed_release_is_restored,)
