"""Drills on the interlock of a pump and its valve. A positive position runs the pump or opens the valve, and a negative one does not."""

import contextlib
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from drive.node import wait_until

from .annex import PLANT_APART, PLANTS
from .desk import PATIENCE_S
from .edits import REFUSED
from .plant import ACTION_BOUND_S, BOUND_S, STILL_S

NAME = "pump-against-valve"
PUMP, VALVE = PLANT_APART
RACERS, RACE_S = 3, 8
PRIORITIES = ("comfort", "normal", "manual", "safety")
START, STOP = "put valve +; then; put pump +", "put pump -; then; put valve -"
RACES = (
    START, STOP, START, STOP, "put pump +", "put pump -", "put valve +", "put valve -", "put valve +; put pump +", "put pump -; put valve -",
    "hold pump + for {ms}ms", "hold pump - for {ms}ms", "hold valve + for {ms}ms", "hold valve - for {ms}ms",
    "hold valve + for {ms}ms; then; hold pump + for 100ms", "hold pump - for {ms}ms; then; put valve -",
    "hold pump -; then; put valve -", "hold valve +; then; put pump +", "hold pump +", "hold valve -",
    "release pump", "release valve", "release pump; release valve", "release pump; then; release valve",
)


class _Plant:
    """Takes scripts such as `put valve +; then; hold pump 80 for 1s`, in which a bare sign stands for a new value."""

    def __init__(self, desk, name):
        self._desk, self.name, self.requests, self.exempt = desk, name, [], []

    def ask(self, script, call, api=None, **fields):
        """It names whatever latches there are, so that only the interlock stands in its way."""
        lines, values = self._desk.resets(f"{self.name}/pump", f"{self.name}/valve", api=api), []
        for line in script.split("; "):
            if match := re.fullmatch(r"(\w+) (pump|valve)(?: (\S+))?(.*)", line):
                verb, output, value, more = match.groups()
                if value in ("+", "-"):
                    values.append(value := int(f"{value}{self._desk.record.stamp()}"))
                line = f'{verb} {self.name}/{output} ("position"{f", {value}" if value else ""}){more}'
            lines.append(line)
        answer = call(*lines, **fields)
        self.requests.append({"lines": lines, "values": values, "end": answer.get("end") or answer["outcome"], "detail": answer.get("detail")})
        return answer

    def carry_out(self, script, **fields):
        return self.ask(script, self._desk.carry_out, **fields)

    def expect_refused(self, script, **fields):
        answer = self.ask(script, self._desk.run, **fields)
        got = [answer["end"], f"{NAME}:{self.name}" in (answer.get("detail") or "")]
        self._desk.expect("interlock-refuses", f"`{script}`, and whether `{answer.get('detail')}` names it", got, ["aborted:nok", True])
        return answer.get("detail") or ""

    def expect_commit(self, script, **fields):
        answer = self.ask(script, self._desk.run, deadline_ms=20_000, **fields)
        self._desk.expect("safe-commands-commit", f"`{script}` ({answer.get('detail')})", answer["end"], "committed")

    def shut_down(self):
        """Ends every hold that the drills make, and leaves the pump stopped and the valve shut."""
        for script in ("put valve +", "put pump -", "put valve -"):
            self.carry_out(script, priority="safety", deadline_ms=20_000)

    def moves(self):
        return [(device.rpartition("/")[2], value) for device, value in self._desk.annex.moves(f"{self.name}/pump", f"{self.name}/valve")]


@contextlib.contextmanager
def _plant(desk, name=PLANTS[0]):
    plant = _Plant(desk, name)
    try:
        yield plant
    finally:
        desk.record.note("interlocked", plant=name, moves=plant.moves(), requests=plant.requests, exempt=plant.exempt)


def _arm(desk):
    """A run that began on an earlier release gets its interlocks now, and again after a restore."""
    desk.annex.has_interlocks = True
    desk.apply()


@contextlib.contextmanager
def without_power(desk, device):
    desk.annex.kill(desk.annex.apart[device])
    try:
        yield
    finally:
        desk.cluster.start([desk.annex.apart[device]])


def interlock_race(desk):
    """Clients send safe and unsafe commands at once, and one device loses power meanwhile."""
    if not desk.annex.has_interlocks:
        return
    ends = time.monotonic() + RACE_S

    def race(plant, chance):
        with desk.cluster.api(BOUND_S) as api:
            while time.monotonic() < ends:
                script = chance.choice(RACES).format(ms=chance.choice((100, 400, 1500)))
                priority = chance.choice(PRIORITIES if script.startswith("put") else ("manual",))
                fields = {"priority": priority, "deadline_ms": chance.choice((300, 1000, 3000))}
                plant.ask(script, lambda *lines: desk.send(desk.request(*lines, **fields), api), api)
                time.sleep(chance.uniform(0, 0.1))

    with _plant(desk) as first, _plant(desk, PLANTS[1]) as second, ThreadPoolExecutor(2 * RACERS) as pool:
        racers = [pool.submit(race, plant, random.Random(desk.random.random())) for plant in (first, second) * RACERS]
        time.sleep(desk.random.uniform(0, RACE_S))
        with without_power(desk, desk.random.choice(PLANT_APART)):
            time.sleep(desk.random.random())
        for racer in racers:
            racer.result()


def interlock_refusals(desk):
    _arm(desk)
    with _plant(desk) as plant:
        plant.shut_down()
        for priority in PRIORITIES:
            plant.expect_refused("put pump +", priority=priority)
        detail = plant.expect_refused("put valve +; put pump +")
        desk.expect("interlock-refuses", f"whether `{detail}` advises a `then`", "then" in detail, True)
        plant.expect_refused("put pump +; then; put valve +")
        plant.expect_refused("hold valve + for 30s; then; hold pump + for 1s")
        plant.carry_out(START)
        plant.expect_refused("hold pump - for 2h; then; put valve -")
        plant.carry_out("hold pump -; then; put valve -", priority="manual")
        desk.fail_over()
        plant.expect_refused("release pump", priority="manual")
        desk.must("POST", "/v1/pause", {"building": "x", "why": "a drill"})
        desk.resume("x")
        plant.expect_refused("release pump", priority="manual", deadline_ms=20_000)
        plant.shut_down()
        plant.carry_out("put valve +; then; hold pump + for 3s")
        with without_power(desk, PUMP):
            time.sleep(3 + STILL_S)
            desk.fail_over()
            plant.expect_refused("put valve -", deadline_ms=4000)
        plant.expect_commit("put valve -")
    desk.annex.has_interlocks = False
    code, answer = desk.ask("PUT", "/v1/site", {"files": desk.files(), "why": "a drill", "disarm": ["burst"]})
    desk.annex.has_interlocks = True
    desk.expect("harmful-edit-is-refused", f"an interlock removed: {answer}", [code in REFUSED, NAME in str(answer)], [True, True])


def interlock_broken(desk):
    """An exempt rule shuts the valve on a running pump, and the valve then dies."""
    _arm(desk)
    with _plant(desk) as plant:
        plant.shut_down()
        plant.carry_out("put valve +; then; put pump 80")
        plant.exempt.append(-desk.record.stamp())
        desk.commit(f'put x/desk ("burst", {plant.exempt[0]})')
        wait_until("the exempt rule's command", lambda: plant.exempt[0] in desk.annex.positions(VALVE), PATIENCE_S)

        def alarms():
            return [desk.alarms("interlock"), bool(desk.alarms("exempted"))]

        desk.expect_within(BOUND_S, "broken-interlock-is-told", "the alarms", alarms, [[f"{NAME}:{plant.name}"], True])
        with without_power(desk, VALVE):
            desk.fail_over()
            desk.expect("broken-interlock-is-told", "the alarms after a failover", alarms(), [[f"{NAME}:{plant.name}"], True])
            for script in ("put pump 90", "put pump 80", "hold pump 90 for 1s"):
                plant.expect_refused(script, priority="safety")
            plant.expect_commit("put pump 40")
            plant.expect_refused("put pump 60")
            plant.expect_commit("put pump -")
            plant.expect_refused("put pump 20")
            desk.expect_within(BOUND_S, "broken-interlock-is-told", "`interlock`, once safe", lambda: desk.alarms("interlock"), [])


def interlock_abroad(desk):
    """`y` decides on a start that also counts itself in the pump's slot: first in peace, and then while an exempt rule shuts the valve."""
    _arm(desk)
    count = f'get {PUMP} ("starts", ?n); put {PUMP} ("starts", ?n + 1)'
    start = f'put y/skid/pump ("position", 0); {count}; put pump +'

    def starts():
        return desk.tuples(PUMP, '("starts", _)')[0][1]

    with _plant(desk) as plant:
        plant.shut_down()
        plant.carry_out("put valve +")
        before = starts()
        plant.carry_out(start)
        got = [starts(), desk.annex.positions(PUMP)[-1], desk.alarms("withheld")]
        desk.expect("withheld-part-stays-owed", "the count, the pump and the alarms", got, [before + 1, plant.requests[-1]["values"][0], []])
        plant.carry_out("put pump -")
        with without_power(desk, "y/skid/pump"), ThreadPoolExecutor(1) as pool, desk.cluster.api(BOUND_S) as api:
            answer = pool.submit(plant.ask, start, lambda *lines: desk.run(*lines, api=api, deadline_ms=5_000), api)
            time.sleep(STILL_S / 10)
            plant.exempt.append(-desk.record.stamp())
            desk.commit(f'put x/desk ("burst", {plant.exempt[0]})')
            got = [answer.result()["outcome"], starts()]
        desk.expect("withheld-part-stays-owed", "a start that was overtaken before its decision, and the count", got, ["aborted", before + 1])


def interlock_renamed(desk):
    """A running plant gets another name, and then its own again."""
    _arm(desk)
    with _plant(desk, PLANTS[1]) as plant:
        plant.shut_down()
        plant.carry_out(START)
        for plant.name in ("x/plant-3", PLANTS[1]):
            desk.annex.plants = (PLANTS[0], plant.name)
            desk.apply()
            plant.expect_refused("put valve -")
        plant.carry_out(STOP)


def interlock_restored(desk):
    """A backup of a running plant is restored while the valve is dead: first on a plant that has stopped, and then on one that runs."""
    _arm(desk)
    with _plant(desk) as plant:
        for since in (STOP, "put pump +"):
            plant.shut_down()
            plant.carry_out(START)
            backup = desk.must("GET", "/v1/backup")
            plant.carry_out(since)
            with without_power(desk, VALVE):
                desk.must("PUT", "/v1/backup", backup)
                for building in desk.cluster.buildings():
                    desk.resume(building)
                time.sleep(ACTION_BOUND_S)
                plant.expect_commit("put pump -")
                desk.expect_within(BOUND_S, "safe-commands-commit", "whether the pump has stopped", lambda: desk.annex.positions(PUMP)[-1] < 0, True)


UNDER_FIRE = (interlock_race,)
DRILLS = (interlock_refusals, interlock_broken, interlock_abroad, interlock_renamed, interlock_race)
LAST_DRILLS = (interlock_restored,)
