"""Faults, in lanes that run side by side: coordinators, gateways, devices and, if asked for, clocks.

Each lane deals from a shuffled deck, so a long enough run has every kind. Only an *outage* excuses a time bound: all
coordinators, all gateways, or a cell's own devices being away. At most one disk is ever empty or old.
"""

import contextlib
import shutil
import signal
import time

from .node import wait_until
from .workload import sense

HARDWARE_LAG_S = 0.3
LEADERS_PATIENCE_S = 30
STATUS_LAG_S = 2
SLOW_SHARE = 0.1
SLOW_PERIOD_S = 0.1
VERY_FAR_ONE_WAY_S = 0.35


class Faults:
    def __init__(self, campus, cluster, device_logs, record, say):
        self._campus = campus
        self._cluster, self._device_logs, self._record, self._say = cluster, device_logs, record, say
        self._minority = len(cluster.coordinators) // 2

    def lanes(self, has_blackouts):
        coordinators = [
            self._kill_coordinators, self._pause_coordinators, self._restart, self._wipe, self._roll_back,
            self._isolate_coordinators, self._cut_one_way, self._cut_some_links,
            self.cut_from_gateways, self.leave_a_bridge, self.slow_coordinators, self.delay_links,
        ]
        gateways = [self._kill_gateway, self._pause_gateway, self._isolate_gateway, self._restart_gateway, self._slow_gateway]
        if has_blackouts:
            coordinators.append(self._black_out)
            gateways.append(self.kill_all_gateways)
        clocks = self._cluster.clocks
        return [coordinators, gateways, [self.kill_devices, self._pause_devices], *([[clocks.step_one] * 5 + [clocks.step_all]] if clocks else [])]

    def copy_disks(self):
        for node in self._cluster.coordinators:
            disk = self._cluster.disk_of(node)
            shutil.rmtree(disk.with_suffix(".old"), ignore_errors=True)
            node.freeze()
            shutil.copytree(disk, disk.with_suffix(".old"))
            node.resume()

    def kill_for_good(self, random):
        """Kills a minority of coordinators and a gateway process, and returns them."""
        self._cluster.wait_until_rejoined(self._cluster.coordinators)
        time.sleep(STATUS_LAG_S)
        self._cluster.note_spare()
        nodes = [*self._victims(random, self._minority), random.choice(self._cluster.gateways)]
        self.stop("kill for good", nodes)
        return nodes

    def cut_power(self, off_s):
        with self.outage("coordinators"):
            self.stop("cut power", [node for node in self._cluster.coordinators if node.is_serving])
            time.sleep(off_s)
            self._cluster.start(self._cluster.coordinators)
            self._cluster.wait_for("leaders after a power cut", lambda _: True, LEADERS_PATIENCE_S)

    def _black_out(self, random):
        self.cut_power(random.uniform(0, 1))
        self._cluster.wait_until_rejoined(self._cluster.coordinators)

    def _victims(self, random, count):
        """Coordinators, of which the first leads a building."""
        leaders = {building["leader"] for building in (self._cluster.status() or {}).get("buildings", [])}
        first, *others = sorted(
            random.sample(self._cluster.coordinators, len(self._cluster.coordinators)),
            key=lambda node: node.name not in leaders,
        )
        return [first, *random.sample(others, count - 1)]

    def _bounce(self, what, random, count, number=signal.SIGKILL, spoil_disk=lambda disk: None):
        nodes = self._victims(random, count)
        self.stop(what, nodes, number)
        spoil_disk(self._cluster.disk_of(nodes[0]))
        time.sleep(random.uniform(0, 2))
        self._cluster.start(nodes)
        self._cluster.wait_until_rejoined(nodes)

    def _kill_coordinators(self, random):
        self._bounce("kill", random, self._minority)

    def _restart(self, random):
        self._bounce("restart", random, 1, signal.SIGTERM)

    def _wipe(self, random):
        self._bounce("wipe", random, 1, spoil_disk=shutil.rmtree)

    def _roll_back(self, random):
        self._bounce("roll back", random, 1, spoil_disk=_put_back)

    def roll_back_all(self):
        """No promise of safety outlasts this, so it is only for after the stock has been taken."""
        self.stop("roll back", self._cluster.coordinators)
        for node in self._cluster.coordinators:
            _put_back(self._cluster.disk_of(node))
        self._cluster.start(self._cluster.coordinators)

    def kill_and_rejoin(self, node):
        self._kill_and_start([node], 0)
        self._cluster.wait_until_rejoined([node])

    def _pause_coordinators(self, random):
        for _ in range(3):
            self._pause(self._victims(random, self._minority), random.choice([0.45, 0.8, 2, 4]))
            time.sleep(1)

    def _isolate_coordinators(self, random):
        """Their HTTP API still answers."""
        nodes = self._victims(random, self._minority)
        self._cut("cut off", nodes, self._others(nodes), random.uniform(1, 6))

    def _cut_one_way(self, random):
        nodes = self._victims(random, 1)
        way = random.choice(["in", "out"])
        self._cut(f"cut the way {way}", nodes, self._others(nodes), random.uniform(1, 4), [way])

    def _cut_some_links(self, random):
        """A leader keeps its gateways and loses its followers, or loses only some of each."""
        nodes = self._victims(random, 1)
        others = self._others(nodes)
        followers = [node for node in others if node in self._cluster.coordinators]
        some = random.sample(followers, self._minority) + random.sample(self._cluster.gateways, 1)
        self._cut("cut some links", nodes, random.choice([followers, some]), random.uniform(1, 4))

    def cut_from_gateways(self, random, seconds=4):
        """A leader keeps its followers and loses every gateway."""
        self._cut("cut from the gateways", self._victims(random, 1), self._cluster.gateways, seconds)

    def leave_a_bridge(self, random, seconds=4):
        """Two minorities are cut from each other, and one coordinator still reaches both."""
        nodes = self._victims(random, 2 * self._minority)
        self._cut("leave a bridge", nodes[: self._minority], nodes[self._minority :], seconds)

    def part_all_coordinators(self, seconds):
        with self.outage("coordinators"):
            self._cut("part", self._cluster.coordinators, self._cluster.coordinators, seconds)

    def stall_log(self, leader, seconds):
        """Stops all the others, and returns the span in which nothing that the leader proposed can have been committed."""
        others = [node for node in self._cluster.coordinators if node is not leader]
        self._announce("stall", others, f" for {seconds:.1f} s")
        with self.outage("coordinators"):
            for node in others:
                node.pause()
            for node in others:
                node.freeze()
            start = time.time()
            time.sleep(seconds)
            span = [start, time.time()]
            for node in others:
                node.resume()
            self._cluster.wait_for("leaders after a stall", lambda _: True, LEADERS_PATIENCE_S)
        return span

    def delay_links(self, _, seconds=4, one_way_s=VERY_FAR_ONE_WAY_S):
        self._announce("delay", self._cluster.coordinators, f" by {one_way_s} s each way, for {seconds:.1f} s")
        with self._cluster.network.delay(one_way_s):
            time.sleep(seconds)

    def slow_coordinators(self, random, seconds=4):
        self.slow(self._victims(random, self._minority), seconds)

    def _slow_gateway(self, random):
        self.slow([random.choice(self._cluster.gateways)], random.uniform(1, 5))

    def slow(self, nodes, seconds, share=SLOW_SHARE):
        """They run for a share of each tenth of a second."""
        self._announce("slow", nodes, f" to {share:.0%} for {seconds:.1f} s")
        ends = time.monotonic() + seconds
        while time.monotonic() < ends:
            for node in nodes:
                node.pause()
            time.sleep((1 - share) * SLOW_PERIOD_S)
            for node in nodes:
                node.resume()
            time.sleep(share * SLOW_PERIOD_S)

    def _isolate_gateway(self, random):
        self._cut("cut off", [random.choice(self._cluster.gateways)], self._cluster.coordinators, random.uniform(1, 6))

    def _others(self, nodes):
        return [node for node in self._cluster.coordinators + self._cluster.gateways if node not in nodes]

    def _cut(self, what, nodes, others, seconds, ways=("in", "out")):
        self._announce(what, nodes, f" for {seconds:.1f} s, from {', '.join(other.name for other in others)}")
        links = [(node.name, other.name) for node in nodes for other in others]
        with self._cluster.network.cut([link if way == "out" else link[::-1] for link in links for way in ways]):
            time.sleep(seconds)

    def _restart_gateway(self, random):
        nodes = [random.choice(self._cluster.gateways)]
        self.stop("restart", nodes, signal.SIGTERM)
        self._cluster.start(nodes)

    def _kill_gateway(self, random):
        self._kill_and_start([random.choice(self._cluster.gateways)], random.uniform(0, 4))

    def _pause_gateway(self, random):
        self._pause([random.choice(self._cluster.gateways)], random.uniform(0.5, 5))

    def kill_all_gateways(self, random, off_s=None):
        with self.outage("radio"):
            self._kill_and_start(self._cluster.gateways, off_s or random.uniform(0, 1))

    def kill_devices(self, random, off_s=None):
        self.kill_rack(random.randrange(len(self._cluster.racks)), random, off_s or random.uniform(0, 2))

    def kill_rack(self, n, random, off_s):
        cells = self._cluster.cells_of(n)
        with self.outage("radio", cells):
            self.stop("kill", [self._cluster.racks[n]])
            self._device_logs.drain()
            self._device_logs.drop_torn_line(n)
            self._record.note("devices killed", cells=cells)
            time.sleep(off_s)
            self._cluster.start([self._cluster.racks[n]])
            self._wait_for_hardware(random.choice([room for room in self._campus.rooms if room.cell in cells]))

    def _wait_for_hardware(self, room):
        """A process that boots thousands of devices runs seconds behind at first, and its radios with it.

        The hardware itself prints a `sample`, so no fault of the protocol can lengthen this wait.
        """

        def keeps_time():
            value = -self._record.stamp()
            sense(room, "co2", "ppm", value, self._cluster, self._record)
            time.sleep(HARDWARE_LAG_S)
            return self._device_logs.has_sampled("ppm", value)

        wait_until("the simulated hardware to catch up", keeps_time, 60)

    def _pause_devices(self, random):
        n = random.randrange(len(self._cluster.racks))
        with self.outage("radio", self._cluster.cells_of(n)):
            self._pause([self._cluster.racks[n]], random.uniform(0.5, 4))

    def _kill_and_start(self, nodes, off_s):
        self.stop("kill", nodes)
        time.sleep(off_s)
        self._cluster.start(nodes)

    def stop(self, what, nodes, number=signal.SIGKILL):
        self._announce(what, nodes)
        for node in nodes:
            node.send(number)
        for node in nodes:
            node.reap()

    def _pause(self, nodes, seconds):
        self._announce("pause", nodes, f" for {seconds:.1f} s")
        for node in nodes:
            node.pause()
        time.sleep(seconds)
        for node in nodes:
            node.resume()

    def _announce(self, what, nodes, detail=""):
        names = [node.name for node in nodes]
        self._record.note("fault", what=what, nodes=names, detail=detail)
        self._say(f"{what}: {', '.join(names)}{detail}")

    @contextlib.contextmanager
    def outage(self, of, cells=None):
        start = time.time()
        try:
            yield
        finally:
            self._record.note("outage", of=of, cells=cells, start=start)


def _put_back(disk):
    shutil.rmtree(disk)
    shutil.copytree(disk.with_suffix(".old"), disk)
