"""Drills on holds that stand in a transaction's way, and on timed holds that must stand together. Each spans two buildings."""

import time
from concurrent.futures import ThreadPoolExecutor

from drive.node import wait_until

from .desk import PATIENCE_S
from .plant import BOUND_S, STILL_S

DAMPER, FAN, VALVE, PUMP = "x/lab/damper", "y/lab/fan", "x/skid/valve", "y/skid/pump"
LOOK_EVERY_S = 0.02
VOTE_ARRIVES_S = 0.7
RETRY_S = 6
BLOCKED_WITHIN_S = 60


def _put(device, position):
    return f'put {device} ("position", {position})'


def _hold(device, position, more=""):
    return f'hold {device} ("position", {position}){more}'


def _standing(desk):
    return [desk.annex.positions(device)[-1] for device in (DAMPER, FAN)]


def _clear(desk, base):
    """Leaves both outputs at the value, with no hold and no latch."""
    other = desk.record.stamp() if desk.cluster.latches else base
    safe = desk.carry_out(_put(DAMPER, other), _put(FAN, other), priority="safety")
    if desk.cluster.latches:
        desk.carry_out(f"resets {safe['txn']}", _put(DAMPER, base), _put(FAN, base))


def hold_in_the_way(desk):
    """A person holds the fan, and clients then command it: with the damper, alone, and for `safety`."""
    base, held, masked, lone, under, safe = (desk.record.stamp() for _ in range(6))
    owner = f"client:h{held}"
    _clear(desk, base)
    desk.carry_out(_hold(FAN, held, f" as {owner}"), priority="manual")
    for what, lines in {
        "a damper first": [_put(DAMPER, masked), _put(FAN, masked)],
        "a damper last": [_put(FAN, masked), _put(DAMPER, masked)],
        "a lower hold": [_put(DAMPER, masked), _hold(FAN, masked)],
        "the fan after `then`": [_put(DAMPER, masked), "then", _put(FAN, masked)],
        "a tuple": [f"put x/desk ({masked})", _put(FAN, masked)],
    }.items():
        answer = desk.run(*lines, deadline_ms=700)
        got = [answer["end"], owner in (answer.get("detail") or "")]
        desk.expect("whole-in-the-plant", f"{what}: its end, and whether `{answer.get('detail')}` names the holder", got, ["aborted:nok", True])
    holder = {"owner": owner, "priority": "manual", "value": held}
    for what, lines, damper in (
        ("a lone `put`", [_put(FAN, lone)], base),
        ("`under holds`", [_put(DAMPER, under), _put(FAN, under) + " under holds"], under),
    ):
        op = desk.carry_out(*lines)["ops"][-1]
        desk.expect("held-put-says-so", f"{what}: the holder, and the outputs", [_holder(op), _standing(desk)], [holder, [damper, held]])
    op = desk.carry_out(f'release {FAN} ("position") as client:other', priority="manual")["ops"][0]
    desk.expect("held-put-says-so", "another's release", [op.get("ends_nothing"), _holder(op)], [True, holder])
    ops = desk.carry_out(_put(DAMPER, safe), _put(FAN, safe), priority="safety")["ops"]
    got = [[op["owner"] for op in ops if op.get("preempts")], _standing(desk), desk.must("GET", f"/v1/bags/{FAN}").get("holds", [])]
    desk.expect("safety-put-ends-holds", "whose it says it ended, the outputs, and the holds left", got, [[owner], [safe, safe], []])
    _expect_told(desk, owner)
    desk.expect("whole-in-the-plant", "whether an output took a masked command", masked in desk.annex.positions(DAMPER), False)


def _holder(op):
    return op.get("held_by") and {name: op["held_by"][name] for name in ("owner", "priority", "value")}


def _expect_told(desk, owner):
    def kinds():
        return [alarm["kind"] for name in "xy" for alarm in desk.alarms_about(owner, name) if alarm["kind"] != "blocked"]

    desk.expect_within(BOUND_S, "safety-put-ends-holds", f"the alarms that name {owner}", kinds, ["hold-ended"])


def rule_under_a_hold(desk):
    """A safety fault: a rule opens a damper and starts a fan that somebody holds."""
    base, held, purge, vent = (desk.record.stamp() for _ in range(4))
    owner, release = f"client:h{held}", f'release {FAN} ("position") as client:h{held}'
    _clear(desk, base)
    desk.carry_out(_hold(FAN, held, f" as {owner}"), priority="manual")
    desk.commit(f'put x/desk ("purge", {purge})')
    for building in "yx":
        desk.fail_over(building)
    desk.expect("whole-in-the-plant", "the outputs while a rule waits, across failovers", _standing(desk), [base, held])
    desk.commit(release, priority="manual")
    desk.expect_within(BOUND_S, "whole-in-the-plant", "the outputs after the release", lambda: _standing(desk), [purge, purge])
    desk.commit('get x/desk ("purge", _)')

    desk.carry_out(_hold(FAN, held, f" as {owner}"), priority="safety")
    desk.carry_out(_hold(FAN, base, f" as client:h{base}"), priority="manual")
    desk.commit(f'put x/desk ("vent", {vent})')
    desk.expect_within(BOUND_S, "whole-in-the-plant", "a `safety` rule under a `safety` hold", lambda: "vent" in desk.alarms("blocked"), True)

    def blocked():
        return [alarm for alarm in desk.alarms_about("vent") if alarm["kind"] == "blocked"]

    desk.must("POST", "/v1/alarms/acknowledge", {"building": "x", "id": blocked()[0]["id"]})
    desk.fail_over()
    time.sleep(STILL_S)
    desk.expect("lasting-alarm-stays", "the marks of `blocked`, across a failover", [alarm["acknowledged"] for alarm in blocked()], [True])
    desk.expect("whole-in-the-plant", "the outputs while it waits", _standing(desk), [purge, held])
    desk.commit(release, priority="safety")
    desk.expect_within(BOUND_S, "safety-put-ends-holds", "the outputs, past a `manual` hold", lambda: _standing(desk), [vent, vent])
    _expect_told(desk, f"client:h{base}")
    desk.expect_within(BOUND_S, "lasting-alarm-stays", "`blocked`, once the rule has committed", blocked, [])
    desk.commit('get x/desk ("vent", _)')


def lesser_rule_is_blocked(desk):
    """A `normal` rule waits for a person's hold, and its leader changes meanwhile."""
    base, held, purge = (desk.record.stamp() for _ in range(3))
    _clear(desk, base)
    desk.carry_out(_hold(FAN, held, f" as client:h{held}"), priority="manual")
    desk.commit(f'put x/desk ("purge", {purge})')
    due = time.monotonic() + BLOCKED_WITHIN_S
    desk.fail_over()

    def blocked():
        return [FAN in f"{alarm['subject']} {alarm['text']}" for alarm in desk.alarms_about("purge") if alarm["kind"] == "blocked"]

    desk.expect_within(round(due - time.monotonic()), "blocked-is-told", "whether each `blocked` names the fan", blocked, [True])
    desk.commit(f'release {FAN} ("position") as client:h{held}', priority="manual")
    desk.expect_within(BOUND_S, "blocked-is-told", "the outputs after the release", lambda: _standing(desk), [purge, purge])
    desk.expect_within(BOUND_S, "blocked-is-told", "`blocked` after the release", blocked, [])
    desk.commit('get x/desk ("purge", _)')


def safety_stands(desk):
    """A rule and a request wait for a person's hold, which a `safety` `put` then ends. The second time the leaders change first."""
    for buildings in ("", "yx"):
        base, held, purge, lesser, safe = (desk.record.stamp() for _ in range(5))
        _clear(desk, base)
        desk.carry_out(_hold(FAN, held, f" as client:h{held}"), priority="manual")
        desk.commit(f'put x/desk ("purge", {purge})')
        time.sleep(STILL_S)
        for building in buildings:
            desk.fail_over(building)
        with ThreadPoolExecutor(1) as pool, desk.cluster.api(PATIENCE_S) as api:
            waiting = pool.submit(desk.send, desk.request(_put(DAMPER, lesser), _put(FAN, lesser), deadline_ms=20_000), api)
            time.sleep(STILL_S)
            latch = desk.carry_out(_put(FAN, safe), priority="safety")["txn"]
            desk.expect("safety-stands", "the request that waited", waiting.result()["end"], "aborted:nok", "aborted:failover")
        for building in buildings:
            desk.fail_over(building)
        time.sleep(RETRY_S + STILL_S)
        desk.expect("safety-stands", f"the outputs, after failovers of `{buildings}`", _standing(desk), [base, safe])
        desk.expect_within(BOUND_S, "safety-stands", "the alarm `latched`", lambda: desk.alarms("latched"), [FAN])
        desk.commit(f"resets {latch}", _put(FAN, lesser), priority="manual")
        desk.expect_within(BOUND_S, "safety-stands", "the outputs after a reset", lambda: _standing(desk), [purge, purge])
        desk.expect_within(BOUND_S, "safety-stands", "`latched` after a reset", lambda: desk.alarms("latched"), [])
        desk.commit('get x/desk ("purge", _)')


def two_sources(desk):
    """A rule and a person latch the same value. It stays until one command names both, through failovers and a put of that value."""
    base, safe, lesser = (desk.record.stamp() for _ in range(3))
    _clear(desk, base)
    older, by_hand = (desk.carry_out(_put(FAN, safe), priority="safety")["txn"] for _ in range(2))
    desk.commit(f'put x/desk ("vent", {safe})')
    desk.expect_within(BOUND_S, "safety-stands", "the rule's put", lambda: _standing(desk), [safe, safe])
    desk.commit('get x/desk ("vent", _)')
    (by_rule,) = (line.split()[1] for line in desk.resets(DAMPER))
    desk.carry_out(f"resets {by_hand}, {by_rule}", _put(FAN, safe))
    for building in "yx":
        desk.fail_over(building)
    for names, left in (([], [by_hand, by_rule]), ([by_rule], [by_hand]), ([by_hand], [by_rule]), ([older, by_rule], [by_hand])):
        for line in (_put(FAN, lesser), _hold(FAN, lesser), _put(FAN, lesser) + " under holds"):
            answer = desk.run(*(f"resets {name}" for name in names), line, priority="manual")
            got = [answer["end"], sorted(answer.get("latched_by") or ())]
            desk.expect("safety-stands", f"`{line}` that names {names}", got, ["aborted:nok", sorted(left)])
    desk.expect("safety-stands", "the outputs after those", _standing(desk), [safe, safe])
    desk.carry_out(f"resets {by_hand}, {by_rule}", _put(FAN, lesser))
    desk.expect("safety-stands", "the fan's latches and the outputs, once both are named", [desk.resets(FAN), _standing(desk)], [[], [safe, lesser]])


def holds_together(desk):
    position = desk.record.stamp()
    end = desk.run(*(_hold(device, position, " for 2s") for device in (VALVE, PUMP)))["end"]
    got = [end, position in desk.annex.positions(VALVE) + desk.annex.positions(PUMP)]
    if desk.cluster.latches:  # The refusal came with the same version.
        desk.expect("paired-holds-are-refused", "two timed holds that do not say `may end apart`", got, ["refused:invalid", False], ["400", False])
    _play_stage(desk, 2, is_pump_timed=True, pump_off_s=None)


def late_pump(desk):
    """The pump votes, and is off when the commit comes: until within the valve's hold, and until after it."""
    _play_stage(desk, 15, is_pump_timed=True, pump_off_s=2)
    _play_stage(desk, 2, is_pump_timed=True, pump_off_s=3)
    _play_stage(desk, 2, is_pump_timed=False, pump_off_s=3)


def _play_stage(desk, lasts_s, is_pump_timed, pump_off_s):
    """Puts on record when each output was seen to take its command and to leave it, and what people were told."""
    position, annex = desk.record.stamp(), desk.annex
    timed = f" for {lasts_s}s"
    lines = "may end apart", _hold(VALVE, position, timed), _hold(PUMP, position, timed) if is_pump_timed else _put(PUMP, position)
    counted_before = _late_alarms(desk)
    moves, is_over = {device: {"timed": device == VALVE or is_pump_timed, "on": None, "off": None} for device in (VALVE, PUMP)}, False

    def watch():
        since = time.time()
        while not is_over:
            began = time.time()
            for device, move in moves.items():
                positions = annex.positions(device)
                for name, has_happened in (("on", position in positions), ("off", position in positions and positions[-1] != position)):
                    move[name] = move[name] or ([since, time.time()] if has_happened else None)
            since = began
            time.sleep(LOOK_EVERY_S)

    with ThreadPoolExecutor(2) as pool:
        watcher = pool.submit(watch)
        try:
            if pump_off_s is None:
                answer = desk.carry_out(*lines)
            else:
                answer = _commit_without_the_pump(desk, pool, lines, pump_off_s)
            time.sleep(lasts_s + STILL_S)
        finally:
            is_over = True
        watcher.result()
    counted = _late_alarms(desk)
    desk.record.note(
        "stage", txn=answer["txn"], lasts_s=lasts_s, moves=moves, parts=desk.again(answer)["parts"],
        alarms=[kind for kind in counted if counted[kind] > counted_before[kind]],
    )


def _late_alarms(desk):
    alarms = [alarm for name in "xy" for alarm in desk.building(name)["alarms"]]
    return {kind: sum(alarm["count"] for alarm in alarms if alarm["kind"] == kind) for kind in ("dropped", "apart")}


def _commit_without_the_pump(desk, pool, lines, off_s):
    """The valve is kept from voting until the pump has, so that the decision comes after the pump's power cut."""
    annex = desk.annex
    valve, pump = annex.apart[VALVE], annex.apart[PUMP]
    desk.commit(*(f'rd {device} ("position", _)' for device in (VALVE, PUMP)))
    time.sleep(1)
    locks = len(annex.lines("lock", PUMP))
    valve.freeze()
    try:
        asked = pool.submit(desk.commit, *lines, deadline_ms=20_000)
        wait_until("the pump to vote", lambda: len(annex.lines("lock", PUMP)) > locks, BOUND_S)
        time.sleep(VOTE_ARRIVES_S)
        annex.kill(pump)
    finally:
        valve.resume()
    try:
        answer = asked.result()
        time.sleep(off_s)
    finally:
        desk.cluster.start([pump])
    wait_until("the pump's part", lambda: not {"pending", "overdue"} & set(desk.parts(answer)), PATIENCE_S)
    return answer


UNDER_FIRE = (hold_in_the_way, holds_together)
DRILLS = (rule_under_a_hold, lesser_rule_is_blocked, safety_stands, two_sources, late_pump)
