"""Drills on devices and rules. They run one at a time under load, and each brings its own faults."""

import time
from datetime import datetime, timezone

from drive.clocks import NOTICED_S
from drive.node import wait_until

from .annex import APART, GATEWAY, LINGER_S
from .drive_unit import WRITE_MANY

BOUND_S = 30
ACTION_BOUND_S = 12
STILL_S = 3  # How long to watch for what must not happen.
FREE_FIRINGS = 32


def alternatives(desk):
    annex, (first, second) = desk.annex, ("x/ward/det-1", "x/ward/det-2")

    def sense(device, value):
        annex.sense(device, "smoke", value)
        wait_until(f"{device} to report", lambda: desk.tuples(device) == [["smoke", value]], BOUND_S)

    sense(first, 1)
    desk.expect_within(BOUND_S, "any-fires-once", "the firings for one detector", lambda: desk.tally("smoke"), 1)
    sense(second, 1)
    desk.fail_over()
    sense(first, 0)
    time.sleep(STILL_S)
    desk.expect("any-fires-once", "the firings while one or the other fitted, across a failover", desk.tally("smoke"), 1)
    sense(second, 0)
    desk.must("POST", "/v1/rules/disable", {"rule": "smoke", "for_ms": 600_000})
    sense(first, 1)
    annex.kill(annex.apart[first])
    sense(second, 1)
    desk.must("POST", "/v1/rules/disable", {"rule": "smoke"})
    desk.expect_within(BOUND_S, "any-fires-once", "the firings with a dead detector first", lambda: desk.tally("smoke"), 2)
    desk.cluster.start([annex.apart[first]])
    sense(first, 0)
    sense(second, 0)


def sensors(desk):
    probe = "x/ward/probe"

    def state():
        return [desk.health(probe), desk.tuples(probe)]

    for celsius in (50, 54, 46, 56):
        desk.annex.sense(probe, "celsius", celsius)
        time.sleep(0.3)
    desk.expect_within(BOUND_S, "deadband-holds", "the reading", state, ["ok", [["celsius", 56]]])
    published = [text for text in desk.annex.lines("publish", probe) if text != '("celsius", 0)']
    desk.expect("deadband-holds", "what was published", published, ['("celsius", 50)', '("celsius", 56)'])
    desk.annex.sense(probe, "celsius", 850)
    desk.expect_within(BOUND_S, "broken-sensor-commits-nothing", "a sensor out of range", state, ["fault", []])
    desk.fail_over()
    for verb in ("rd", "none"):
        desk.expect("broken-sensor-commits-nothing", verb, desk.run(f'{verb} {probe} ("celsius", _)')["end"], "aborted:nok")
    desk.annex.sense(probe, "celsius", 20)
    desk.expect_within(BOUND_S, "broken-sensor-commits-nothing", "the next good sample", state, ["ok", [["celsius", 20]]])


def loops(desk):
    for name, bags in (("alone", ["x/loop"]), ("across", ["x/loop", "y/loop"])):
        began = time.monotonic()
        desk.commit(f'put x/loop ("{name}", 0)')
        time.sleep(5)
        alarms = desk.alarms("throttled") + desk.alarms("throttled", "y")
        ends = (desk.run(f'get {bag} ("{name}", ?n)', deadline_ms=300) for bag in bags * 20)
        turns = next(end for end in ends if end["end"] == "committed")["ops"][0]["tuple"][1]
        most = len(bags) * (FREE_FIRINGS + 2 + time.monotonic() - began)  # For each of its rules.
        desk.expect("loops-are-throttled", f"{turns} turns {name}, of at most {most:.0f}", turns <= most, True)
        rules = {"loop"} if name == "alone" else {"loop-there", "loop-back"}
        desk.expect("loops-are-throttled", f"an alarm for the loop {name}", bool(rules & set(alarms)), True)


def unworkable(desk):
    desk.commit('put x/desk ("divisor", 0)')
    desk.expect_within(BOUND_S, "unworkable-is-told", "the alarms", lambda: desk.alarms("unworkable"), ["divide"])
    desk.commit('get x/desk ("divisor", 0)')
    desk.expect("unworkable-is-told", "what the rule put", desk.tuples("x/desk", '("divided")'), [])


def out_of_service(desk):
    desk.annex.out_of_service.add("x/ward/damper-2")
    desk.apply()
    desk.fail_over()
    bags = [op["bag"] for op in desk.commit('put x/ward/damper-* ("position", 40)')["ops"]]
    desk.expect("out-of-service-is-left-out", "a glob's devices", bags, ["x/ward/damper-1"])
    desk.expect_within(BOUND_S, "out-of-service-is-left-out", "alarms", lambda: desk.alarms("out-of-service"), ["x/ward/damper-2"])
    desk.annex.out_of_service.clear()
    desk.apply()


def wide_round(desk):
    """The lamps' votes alone would fill the channel for longer than the deadline."""
    desk.commit('rd x/lab/gauge ("pascal", _)')  # Just after an edit, the cell may have no session for longer than that deadline.
    locks = len(desk.annex.lines("lock", "x/hall/"))
    answer = desk.send(desk.request('put x/hall/lamp-* ("level", 1)', deadline_ms=50))
    time.sleep(1)
    got = [answer["end"], GATEWAY in (answer["detail"] or ""), len(desk.annex.lines("lock", "x/hall/")) - locks]
    desk.expect("hopeless-round-wakes-nobody", f"its end, whether `{answer['detail']}` names the cell, and the locks", got, ["aborted:deadline", True, 0])


def none_beside_then(desk):
    for position in range(10, 20):
        desk.commit(f'put x/ward/damper-1 ("position", {position})', "then", f'put x/ward/damper-2 ("position", {position})')
        ends = [desk.run(f'none x/ward/damper-2 ("position", {n})', deadline_ms=2000)["end"] for n in (99, position)]
        desk.expect("none-waits-for-then", "`none` of another value, and of the promised one", ends, ["committed", "aborted:nok"])


def spendthrift(desk):
    """The device's allowance is under a second awake a day."""
    frugal, limit = "x/ward/frugal", time.monotonic() + 2 * BOUND_S
    while (end := desk.run(f'put {frugal} ("level", {desk.record.stamp()})')["end"]) == "committed" and time.monotonic() < limit:
        time.sleep(0.1)
    desk.expect("allowance-holds", "commands without end", end, "aborted:budget", "refused:budget")
    desk.expect_within(BOUND_S, "allowance-holds", "the alarm", lambda: frugal in desk.alarms("battery"), True)
    desk.expect("allowance-holds", "the first `safety` command", desk.run(f'put {frugal} ("level", 1)', priority="safety")["end"], "committed")


def renamed_and_wiped(desk):
    annex, fan = desk.annex, desk.annex.apart[APART[1]]

    def output():
        return annex.lines("act", APART[1])[-1:]

    def expect_output(what, speed):
        desk.expect_within(BOUND_S, "unit-keeps-its-state", f"the output {what}", output, [f'("speed", {speed})'])

    desk.commit(f'hold {annex.fan} ("speed", 11) for 1h', priority="safety")
    expect_output("under a hold", 11)
    annex.fan = "x/ward/extract"
    desk.apply()
    desk.fail_over()
    answer = desk.commit(f'put {annex.fan} ("speed", 22)')
    desk.expect_within(BOUND_S, "unit-keeps-its-state", "a part under the new name", lambda: desk.parts(answer), ["applied"])
    expect_output("after a rename", 11)
    annex.kill(fan)
    annex.wipe(fan)
    fan.output.write_text("")
    desk.cluster.start([fan])
    expect_output("after a wipe", 11)
    desk.commit(f'release {annex.fan} ("speed")', priority="safety")
    expect_output("after the release", 22)


def removed_and_put_back(desk):
    blind = "x/ward/blind"
    answer = desk.commit(f'put {blind} ("position", 33)')
    wait_until("the blind to act", lambda: desk.parts(answer) == ["applied"], BOUND_S)
    desk.annex.removed.add(blind)
    desk.apply()
    desk.fail_over()
    desk.annex.removed.clear()
    desk.apply()
    desk.expect_within(BOUND_S, "actuator-keeps-its-command", "its health", lambda: desk.health(blind), "ok")
    desk.commit(f'rd {blind} ("position", _)')
    got = [desk.tuples(blind), desk.annex.lines("act", blind)[-1]]
    desk.expect("actuator-keeps-its-command", "its bag and its output", got, [[["position", 33]], '("position", 33)'])


def new_secret(desk):
    annex, damper = desk.annex, "x/ward/damper-2"
    desk.commit(f'put {damper} ("position", 34)')
    answer = desk.commit(f'hold {damper} ("position", 35) for 1h')
    wait_until("the damper to act", lambda: desk.parts(answer) == ["applied"], BOUND_S)
    desk.cluster.change_secret(GATEWAY)
    annex.kill(annex.gateway)
    desk.cluster.start([annex.gateway])
    put = f'put {damper} ("position", 36)'
    desk.expect("new-secret-serves", "whether a device with the old keys votes", desk.send(desk.request(put))["end"] == "committed", False)
    nodes = [annex.cell, *annex.apart.values()]
    for node in nodes:
        annex.kill(node)
    desk.cluster.start(nodes[:1])
    desk.cluster.start(nodes[1:])
    desk.commit(f'rd {damper} ("position", _)')
    desk.expect("new-secret-serves", "its output under the hold", annex.lines("act", damper)[-1], '("position", 35)')
    desk.commit(f'release {damper} ("position")')
    desk.expect_within(BOUND_S, "new-secret-serves", "its output", lambda: annex.lines("act", damper)[-1], '("position", 34)')


def wired(desk):
    annex, drive, put = desk.annex, desk.annex.drive, 'put x/ward/drive ("speed", {})'.format
    drive.writes.clear()
    desk.run(put(66), 'get x/desk ("absent")')
    answer = desk.commit(put(70), 'put x/ward/damper-1 ("position", 70)')
    desk.expect_within(ACTION_BOUND_S, "wired-writes", "its parts", lambda: desk.parts(answer), ["applied"] * 2)
    desk.expect("wired-writes", "the writes of an abort and a commit", list(drive.writes), [70])
    answer = desk.commit(put(80))
    annex.kill(annex.gateway)
    desk.cluster.start([annex.gateway])
    desk.expect_within(BOUND_S, "wired-writes", "a part whose gateway was killed", lambda: desk.parts(answer), ["applied"])
    desk.expect("wired-writes", "its register", drive.registers[0], 80)
    drive.writes.clear()
    drive.registers[0] = 0
    desk.expect_within(BOUND_S, "wired-writes", "a drive stopped at its panel", lambda: desk.health("x/ward/drive"), "override")
    desk.expect("wired-writes", "a command to it", desk.run(put(90))["end"], "aborted:nok")
    annex.kill(annex.gateway)
    desk.cluster.start([annex.gateway])
    time.sleep(STILL_S)
    desk.expect("wired-writes", "the writes to it, across a restart", list(drive.writes), [])
    drive.registers[0] = 80
    desk.expect_within(BOUND_S, "wired-writes", "the end of the override", lambda: desk.health("x/ward/drive"), "ok")


def odd_drive(desk):
    """It takes only function 16, closes each connection, and is then stopped at its panel."""
    drive, name = desk.annex.drive, "x/ward/drive"
    drive.write_functions, drive.closes_connections = (WRITE_MANY,), True
    drive.writes.clear()
    answer = desk.commit(f'put {name} ("speed", 45)', 'put x/ward/damper-1 ("position", 45)')
    desk.expect_within(ACTION_BOUND_S, "odd-drive-is-written", "its parts", lambda: desk.parts(answer), ["applied"] * 2)
    desk.expect("odd-drive-is-written", "its writes", list(drive.writes), [45])
    drive.registers[0] = 0

    def shown():
        bag = desk.must("GET", f"/v1/bags/{name}")
        return [bag.get("health"), [entry["tuple"] for entry in bag["entries"]], bag.get("standing")]

    stopped, running = ["override", [["speed", 45]], [["speed", 0]]], ["ok", [["speed", 45]], [["speed", 45]]]
    desk.expect_within(BOUND_S, "override-is-shown-and-handed-back", "its health, command and register", shown, stopped)
    desk.fail_over()
    desk.expect_within(BOUND_S, "override-is-shown-and-handed-back", "the same after a failover", shown, stopped)
    desk.expect("override-is-shown-and-handed-back", "its writes until then", list(drive.writes), [45])
    desk.must("POST", "/v1/devices/hand-back", {"device": name})
    desk.expect_within(BOUND_S, "override-is-shown-and-handed-back", "the same after the order", shown, running)
    desk.expect("override-is-shown-and-handed-back", "its writes", list(drive.writes), [45, 45])


def pause(desk):
    desk.must("POST", "/v1/rules/disable", {"rule": "flag", "for_ms": STILL_S * 1000})
    before = desk.commit('put x/desk ("flag", 1)', 'put x/ward/damper-1 ("position", 51)')
    desk.must("POST", "/v1/pause", {"building": "x", "why": "a drill"})
    fired = desk.tally("flag")
    desk.fail_over()
    time.sleep(STILL_S)
    request = desk.request('put y/desk ("paused")', 'put x/desk ("paused")')
    desk.expect("pause-holds", "whether a transaction commits", desk.send(request)["end"] == "committed", False)
    desk.expect("pause-holds", "the firings, and the alarm", [desk.tally("flag"), desk.alarms("paused")], [fired, ["x"]])
    desk.expect_within(ACTION_BOUND_S, "pause-holds", "an earlier commit's part", lambda: desk.parts(before), ["applied"])
    desk.resume("x")
    desk.expect_within(BOUND_S, "resume-goes-on", "the firings of the match that lasted", lambda: desk.tally("flag"), 1)
    after = desk.commit('put x/ward/damper-1 ("position", 52)')
    desk.expect("resume-goes-on", "whether the term is new", _term(after) > _term(before), True)
    desk.expect_within(BOUND_S, "resume-goes-on", "the damper", lambda: desk.annex.lines("act", "x/ward/damper-1")[-1], '("position", 52)')


def _term(answer):
    return int(answer["txn"].split(".")[1])


def dead_radio(desk):
    """The gateway lives on, and nothing needs a device. A `safety` rule names the detectors."""
    nodes = [*desk.annex.apart.values(), desk.annex.cell]
    for node in nodes:
        desk.annex.kill(node)
    died = time.monotonic()
    desk.fail_over()
    left_s = round(60 - (time.monotonic() - died))
    desk.expect_within(left_s, "dead-radio-shows", "a detector", lambda: desk.health("x/ward/det-2"), "silent", "unreachable")
    desk.cluster.start(nodes[-1:])
    desk.cluster.start(nodes[:-1])
    desk.expect_within(BOUND_S, "dead-radio-shows", "once it is back", lambda: desk.health("x/ward/det-2"), "ok")


def date_and_time(desk):
    clocks = desk.cluster.clocks
    if not clocks:
        return
    wait_until("an hour with two minutes left", lambda: datetime.now(timezone.utc).minute < 58, 130)
    hour = (datetime.now(timezone.utc).hour + 3) % 24
    desk.annex.more_rules += (
        f'rule daily\nwhen\nrd clock ("hour", {hour})\ndo\nget x/tally ("hour", ?n)\nput x/tally ("hour", ?n + 1)\nend\n'
    )
    desk.apply()
    request = desk.request('put x/desk ("linger")')
    first = desk.send(request)
    began = time.monotonic()
    clocks.set(3)
    desk.expect_within(BOUND_S, "once-a-day", "the firings in its hour", lambda: desk.tally("hour"), 1)
    for hours in (4, 3, 2, 3):
        clocks.set(hours)
        time.sleep(NOTICED_S + 1)
    if (fired := desk.tally("linger")) == 0 or time.monotonic() - began < LINGER_S - 1:
        desk.expect("timers-ignore-the-date", "the firings before their time", fired, 0)
    desk.fail_over()
    desk.expect("once-a-day", "the firings after setbacks of up to two hours, and a failover", desk.tally("hour"), 1)
    desk.expect("timers-ignore-the-date", "a key's answer, hours later by the clock", desk.send(request)["txn"], first["txn"])
    clocks.set(0)
    desk.expect_within(LINGER_S + BOUND_S, "timers-ignore-the-date", "the firings", lambda: desk.tally("linger"), 1)


DRILLS = (
    alternatives, sensors, loops, unworkable, out_of_service, wide_round, none_beside_then, spendthrift, renamed_and_wiped,
    removed_and_put_back, wired, odd_drive, pause, dead_radio, date_and_time, new_secret,
)
