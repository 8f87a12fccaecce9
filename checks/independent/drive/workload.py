"""What clients ask for, and what happens in the rooms."""

import time
from random import Random

from .campus import TOKEN_UNIT, VALVE_MAX

PRIORITIES = ("safety", "manual", "normal", "comfort")
OWNERS = ("", " as client:a", " as client:b")
READ_BACK = 600  # In stamps: a few seconds' worth.
LONG_HOLD_MS = 61_000
FLICKER_GAPS_S = (0.001, 0.08)
FLICKER_EVERY_S = 5  # For each sensor.
DRIFT_STEPS = 6
DRIFT_GAPS_S = ((0.005, 0.08), (0.005, 0.08), (0.2, 0.8))  # The slow drift outlasts the age that a vote may reach.
DRIFT_REST_S = (4, 8)
LEAK_GAPS_S = (0.01, 0.4)
LEAK_EVERY_S = 2  # For each plant, besides the gaps.
JOG_SIZES = (2, 6)
CROWD_SIZES = (2, 8)
CROWD_GAPS_S = (0.01, 0.06)
CROWD_EVERY_S = 6  # For each stile. Its 64 places must outlast an outage.


class Workload:
    def __init__(self, campus, random, cluster):
        self._campus, self._random, self._cluster = campus, random, cluster
        self._last_draw = None

    def next(self, stamp):
        """Returns the kind of a transaction, its lines, its deadline and its priority."""
        self._last_draw = self._random.getstate()
        make, _, deadline_ms = self._random.choices(self._KINDS, [weight for _, weight, _ in self._KINDS])[0]
        lines = make(self, stamp)
        priority = self._random.choice(["normal", "normal", "comfort"])
        if make in (Workload.hold, Workload.tied_hold, Workload.override):  # In one building, as `safety` across two spoils a backup.
            priority = self._random.choice(PRIORITIES) if make is not Workload.override else "safety"
        elif self._random.random() < 0.5 and make is not Workload.audit:
            lines.append(f'put {self._rooms(1)[0]}/receipts ("receipt", {stamp})')
        if self._random.random() < 0.05:
            return "hurried", lines, self._random.randint(5, 150), priority  # The deadline races the decision.
        return make.__name__, lines, deadline_ms, priority

    def again(self, stamp):
        """The last transaction once more, with new values."""
        chance = Random()
        chance.setstate(self._last_draw)
        return Workload(self._campus, chance, self._cluster).next(stamp)

    def bag_to_read(self):
        return self._random.choice([*self._counters(1), *self._pools(1), *self._actuators(1)])

    def _rooms(self, count):
        return [room.name for room in self._random.sample(self._campus.busy_rooms, count)]

    def _store(self, names, count):
        return self._random.sample([f"{b}/{name}" for b in self._campus.buildings for name in names], count)

    def _pools(self, count):
        return self._store(["pool-a", "pool-b"], count)

    def _counters(self, count):
        return self._store(["census"], count)

    def _lockers(self, count):
        return [f"{room}/locker" for room in self._rooms(count)]

    def _actuators(self, count):
        kinds = self._random.choices(["damper", "fan", "vent", "valve"], [8, 8, 4, 1], k=count)
        return [f"{room}/{kind}" for room, kind in zip(self._rooms(count), kinds)]

    def transfer(self, stamp):
        return _move(*self._pools(2), stamp)

    def device_transfer(self, stamp):
        bags = self._pools(1) + self._lockers(1)
        return _move(*(bags if self._random.random() < 0.3 else reversed(bags)), stamp)

    def count(self, _):
        return _count(self._counters(self._random.randint(1, 2)))

    def device_count(self, _):
        return _count(self._lockers(self._random.randint(1, 2)) + self._counters(self._random.randint(0, 1)))

    def command(self, stamp):
        return [f'put {device} ("position", {stamp})' for device in self._actuators(self._random.randint(2, 4))]

    def guarded_command(self, stamp):
        (room,) = self._rooms(1)
        return [f'rd {room}/co2 ("ppm", ?p)', "if ?p > 1000", *self.command(stamp)]

    def consult(self, stamp):
        """All clients read one sensor, so often that they share its votes."""
        return [f'rd {self._campus.plants[0].name}/heat ("ppm", ?p)', *self.command(stamp)[:1]]

    def staged(self, stamp):
        first, *others = self.command(stamp)
        return [first, *(line for other in others for line in ("then", other))]

    def override(self, stamp):
        """It does not wait for a command that stands after `then`, but supersedes it. It latches its output.

        Until the cluster has latches that can be reset, it keeps to the valves, which no rule commands.
        """
        if not self._cluster.latches:
            return [f'put {self._rooms(1)[0]}/valve ("position", {stamp})']
        if self._random.random() < 0.15:
            return [f'put {self._random.choice(self._campus.plants).name}/gas ("position", {stamp})']
        return self.command(stamp)[:1]

    def hold(self, stamp):
        """No hold stops it."""
        mark, line = self.tied_hold(stamp)
        return [mark, line + " under holds" * (self._cluster.guards_holds and not line.startswith("release"))]

    def tied_hold(self, stamp):
        """A release has no value of its own, so the mark tells in which order the pump took these."""
        pump = f"{self._random.choice(self._campus.plants).name}/pump-{self._random.randint(1, 2)}"
        speed, release = f'{pump} ("speed", {stamp})', f'release {pump} ("speed")'
        timed = f"hold {speed} for {self._random.choice([200, 600, 2000])}ms"
        line = self._random.choice([f"hold {speed}", timed, f"put {speed}", release, release, release])
        if not self._cluster.is_on_first_release() and not line.startswith("put"):
            line += self._random.choice(OWNERS)
        return [f'put {pump} ("mark", {stamp})', line]

    def read_held(self, stamp):
        """It asks for a speed that is not among the newest, which a hold may have set. With `under holds` it asks only of the base value."""
        pump = f"{self._random.choice(self._campus.plants).name}/pump-{self._random.randint(1, 2)}"
        line = f'rd {pump} ("speed", ?v <= {max(0, stamp - self._random.randint(0, READ_BACK))})'
        is_under_holds = self._random.random() < 0.3
        return [f'put {pump} ("mark", {stamp})', line + " under holds" * is_under_holds] if self._cluster.latches else self.count(stamp)

    def sound_alarm(self, stamp):
        return [*self.transfer(stamp), f'alarm "moved", {stamp}']

    def audit(self, _):
        bags = [(bag, "count") for bag in self._counters(2) + self._lockers(self._random.randint(0, 1))]
        bags += [(bag, "position") for bag in self._actuators(self._random.randint(0, 2))]
        self._random.shuffle(bags)
        return [f'rd {bag} ("{name}", ?v{n})' for n, (bag, name) in enumerate(bags)]

    def compare(self, stamp):
        first, second = self._counters(2)
        return [f'rd {first} ("count", ?a)', f'rd {second} ("count", ?b)', "if ?a <= ?b", *self.transfer(stamp)]

    def raise_flag(self, stamp):
        """Two of these that miss each other's flag are a write skew."""
        flags = self._store(["flag"], 2)
        return [*(f'none {flag} ("held", _)' for flag in flags), f'put {flags[0]} ("held", {stamp})']

    def lower_flag(self, _):
        return [f'get {self._store(["flag"], 1)[0]} ("held", ?s)']

    def doomed(self, stamp):
        """Only the last line fails, and the others must leave no trace."""
        *devices, last = self._rooms(3)
        spoiler = self._random.choice([
            f'put {last}/valve ("position", {VALVE_MAX + stamp})',
            f'get {self._pools(1)[0]} ("token", -1)',
            f'get {last}/locker ("count", -1)',
            "if ?n0 < 0",
        ])
        commands = [f'put {room}/fan ("position", {stamp})' for room in devices]
        return [*_count(self._lockers(1)), *commands, f'alarm "doomed", {stamp}', spoiler]

    # (kind, weight, deadline in ms). Those that may have to wait for a tuple give up early.
    _KINDS = (
        (transfer, 20, 1000), (device_transfer, 6, 1000), (count, 16, 5000), (device_count, 8, 5000),
        (command, 8, 5000), (guarded_command, 4, 1000), (audit, 12, 5000), (compare, 4, 300),
        (raise_flag, 8, 300), (lower_flag, 10, 300), (doomed, 4, 500),
        (staged, 5, 5000), (override, 3, 5000), (hold, 10, 5000), (tied_hold, 4, 1000), (read_held, 4, 500),
        (sound_alarm, 2, 1000), (consult, 10, 5000),
    )


def hold_long(plants, client, record):
    for plant in plants:
        stamp = record.stamp()
        client.transact(stamp, "hold", [f'hold {plant.name}/boost ("speed", {stamp}) for {LONG_HOLD_MS}ms'], 5000, "normal")


def _move(source, target, stamp):
    return [
        f'get {source} ("token", ?t)',
        f'put {target} ("token", round(?t / {TOKEN_UNIT}) * {TOKEN_UNIT} + {stamp})',
    ]


def _count(bags):
    return [
        line
        for n, bag in enumerate(bags)
        for line in (f'get {bag} ("count", ?n{n})', f'put {bag} ("count", ?n{n} + 1)')
    ]


def stir(zones, sensors, firings_a_second, ramp_s, cluster, random, record, stop):
    """Presses buttons and changes readings at a steady rate, however the cluster copes.

    `sensors` has (kind, point)s. The rate rises to the full in `ramp_s`.
    """
    began = due = time.monotonic()
    while not stop.wait(max(0, due - time.monotonic())):
        zone, (kind, point), stamp = random.choice(zones), random.choice(sensors), record.stamp()
        value = -stamp if point == "ppm" and random.random() < 0.3 else stamp
        sense(zone, kind, point, value, cluster, record)
        if value > 0:
            due += random.expovariate(firings_a_second * (min(1, 0.1 + (due - began) / ramp_s) if ramp_s else 1))


def crowd(plants, cluster, random, record, stop):
    """Sends people through one stile after another, so closely that several firings of a rule are under way at once."""
    stiles = [(plant, kind) for plant in plants for kind in ("stile-in", "stile-out")]
    while True:
        for plant, kind in random.sample(stiles, len(stiles)):
            ends = time.monotonic() + CROWD_EVERY_S / len(stiles)
            for _ in range(random.randint(*CROWD_SIZES)):
                sense(plant, kind, "press", record.stamp(), cluster, record)
                time.sleep(random.uniform(*CROWD_GAPS_S))
            if stop.wait(max(0, ends - time.monotonic())):
                return


def jog(plants, cluster, random, record, stop):
    """Presses a motor's start and stop, each of which has its own rule, faster than those can fire."""
    while True:
        for plant in random.sample(plants, len(plants)):
            for point in random.choices(["start", "stop"], [2, 1], k=random.randint(*JOG_SIZES)):
                sense(plant, "switch", point, record.stamp(), cluster, record)
                time.sleep(random.uniform(*CROWD_GAPS_S))
            if stop.wait(CROWD_EVERY_S / len(plants)):
                return


def leak(plants, cluster, random, record, stop):
    """Shuts each gas valve in turn, and then asks for gas: with the button whose rule resets the latch, with the other, or with both."""
    while True:
        for plant in random.sample(plants, len(plants)):
            buttons = random.choice([["clear"], ["clear"], ["demand"], ["demand", "clear"]])
            for kind in ["leak", *buttons] if cluster.latches else buttons:
                sense(plant, kind, "press", record.stamp(), cluster, record)
                time.sleep(random.uniform(*LEAK_GAPS_S))
            if stop.wait(LEAK_EVERY_S / len(plants)):
                return


def flicker(plants, cluster, random, record, stop):
    """Changes a reading faster than its rule can fire: smoke that is gone at once, and light that keeps changing."""
    sensors = [(plant, kind) for plant in plants for kind in ("smoke", "light")]
    while True:
        for plant, kind in random.sample(sensors, len(sensors)):
            for sign in (1, -1, 1, -1) if kind == "smoke" else (1, 1, 1, 1):
                sense(plant, kind, "ppm", sign * record.stamp(), cluster, record)
                time.sleep(random.uniform(*FLICKER_GAPS_S))
            if stop.wait(FLICKER_EVERY_S / len(sensors)):
                return


def drift(plant, kind, cluster, random, record, stop):
    """Keeps changing a reading while the actuators that it goes to are voting."""
    while not stop.wait(random.uniform(*DRIFT_REST_S)):
        gaps_s = random.choice(DRIFT_GAPS_S)
        for _ in range(DRIFT_STEPS):
            sense(plant, kind, "ppm", record.stamp(), cluster, record)
            time.sleep(random.uniform(*gaps_s))


def sense(zone, kind, point, value, cluster, record):
    sent = time.time()
    if cluster.racks[cluster.rack_of(zone.cell)].type_line(f"{zone.name}/{kind} {point} {value}"):
        record.note("stimulus", sent=sent, device=f"{zone.name}/{kind}", tuple=[point, value])
