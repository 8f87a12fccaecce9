"""Faults that last, played one at a time under load.

The faults of `faults.py` are over in seconds, so a cluster that merely waited them out would keep every time bound.
These outlast the bounds. Most also note a *stretch*: a time in which rules must be served, fault or no fault.
"""

import contextlib
import shutil
import signal
import time

from .node import wait_until

OUTAGE_S = 75  # Longer than a rule's longest pause.
RECOVERY_S = 10
BACKLOG_SHARE = 0.25  # Presses never expire, so working off those of an outage takes this share of its length.
AFTER_OUTAGE_S = 10
DETOUR_S = 2
HAND_OVER_S = 3
FAR_ONE_WAY_S = 0.05
STARVED_SHARE = 0.35
STARVED_GATEWAY_SHARE = 0.1
MEMBERS_PATIENCE_S = 120

PARTIAL = ("cut", "slow", "rolling", "bridge", "far", "starved", "starved-gateways")
MEMBERS = ("leave", "leave-dead")  # These need five coordinators.
OUTAGES = ("no-gateways", "no-coordinators", "no-majority", "no-devices")


class Ordeals:
    def __init__(self, faults, cluster, record, seconds):
        self._faults, self._cluster, self._record, self._seconds = faults, cluster, record, seconds

    def play(self, name, random):
        self._cluster.wait_until_rejoined(self._cluster.coordinators)
        getattr(self, "_" + name.replace("-", "_"))(random)

    def _cut(self, random):
        with self._stretch("cut", DETOUR_S):
            self._faults.cut_from_gateways(random, self._seconds)

    def _slow(self, random):
        with self._stretch("slow", HAND_OVER_S):
            self._faults.slow_coordinators(random, self._seconds)

    def _bridge(self, random):
        with self._stretch("bridge", HAND_OVER_S):
            self._faults.leave_a_bridge(random, self._seconds)

    def _far(self, random):
        with self._stretch("far", HAND_OVER_S):
            self._faults.delay_links(random, self._seconds, FAR_ONE_WAY_S)

    def _starved(self, _):
        """No rate is promised here, but both time bounds are."""
        self._faults.slow(self._cluster.coordinators, self._seconds, STARVED_SHARE)

    def _starved_gateways(self, _):
        self._faults.slow(self._cluster.gateways, self._seconds, STARVED_GATEWAY_SHARE)
        self._recover("starved-gateways", self._seconds)

    def _leave(self, random, is_dead=False):
        """The shards go to three replicas, a coordinator leaves and is added again on an empty disk, and they go back to five."""
        cluster, node = self._cluster, random.choice(self._cluster.coordinators)
        with self._stretch("leave-dead" if is_dead else "leave", 0):
            if is_dead:
                self._faults.stop("kill", [node])
            cluster.member("replicas", 3)
            self._wait_for_members(3)
            cluster.member("remove", node.name)
            self._wait_for_members(3, without=node.name)
            if not is_dead:
                self._faults.stop("removed", [node], signal.SIGTERM)
            shutil.rmtree(cluster.disk_of(node))
            node.start()
            cluster.member("add", node.name)
            cluster.await_start([node])
            node.serving_since = None  # No time is promised for a newcomer.
            self.restore_members()

    def restore_members(self):
        self._cluster.member("replicas", 5)
        self._wait_for_members(5)
        self._cluster.wait_until_rejoined(self._cluster.coordinators)

    def _leave_dead(self, random):
        self._leave(random, is_dead=True)

    def _wait_for_members(self, count, without=None):
        def is_done():
            status = self._cluster.status()
            is_gone = status and all(row["name"] != without for row in status["coordinators"])
            return is_gone and all(len(row["members"]) == count and row["leader"] for row in status["buildings"])

        wait_until(f"{count} members in each shard" + (f", without {without}" if without else ""), is_done, MEMBERS_PATIENCE_S)

    def _rolling(self, _):
        with self._stretch("rolling", 0):
            for node in self._cluster.coordinators + self._cluster.gateways:
                self._restart(node)

    def _restart(self, node):
        """The steps of docs/guide/upgrading.md for one node."""
        if node in self._cluster.coordinators:
            wait_until(f"{node.name} to be safe to restart", lambda: self._cluster.is_safe_to_restart(node), 60)
        self._faults.stop("upgrade", [node], signal.SIGTERM)
        self._cluster.start([node])
        if node in self._cluster.gateways:
            time.sleep(HAND_OVER_S)

    def upgrade_in_turn(self, nodes, are_the_last=True):
        """After the last gateway, one process of devices gets the new firmware at its next start. The others keep the old for good."""
        cluster = self._cluster
        cluster.wait_until_rejoined(cluster.coordinators)
        cluster.note_version()
        with self._stretch("upgrade", 0):
            for node in nodes:
                cluster.install_this_release([node])
                self._restart(node)
            if are_the_last:
                cluster.install_this_release([cluster.racks[0]])
            cluster.wait_until_rejoined(cluster.coordinators)
            time.sleep(HAND_OVER_S)
        cluster.note_version()

    def _no_gateways(self, random):
        self._faults.kill_all_gateways(random, OUTAGE_S)
        self._recover("no-gateways", OUTAGE_S)

    def _no_coordinators(self, _):
        self._faults.cut_power(OUTAGE_S)
        self._recover("no-coordinators", OUTAGE_S)

    def _no_majority(self, _):
        self._faults.part_all_coordinators(OUTAGE_S)
        self._recover("no-majority", OUTAGE_S)

    def _no_devices(self, random):
        self._faults.kill_devices(random, OUTAGE_S)
        self._recover("no-devices", 0)

    def upgrade_at_once(self, upkeep, random):
        """The steps of CHANGELOG.md, from 0.1.0. The load goes on, so locks are held and parts are pending."""
        cluster, began = self._cluster, time.time()
        upkeep.back_up(random)
        with self._faults.outage("coordinators"):
            self._faults.stop("upgrade", cluster.gateways + cluster.coordinators, signal.SIGTERM)
            self._record.note("upgrade")
            cluster.install_this_release(cluster.nodes)
            cluster.start(cluster.coordinators + cluster.gateways)
            cluster.wait_for("leaders after the upgrade", lambda _: True, 30)
            for rack in range(len(cluster.racks)):
                self._faults.kill_rack(rack, random, 0)
        cluster.apply_site_again()
        upkeep.note_unchanged_site()
        self._recover("upgrade", time.time() - began)

    def _recover(self, what, backlog_s):
        self._record.note("back", what=what)
        wait_s = RECOVERY_S + BACKLOG_SHARE * backlog_s
        with self._stretch(f"after {what}", wait_s):
            time.sleep(wait_s + AFTER_OUTAGE_S)

    @contextlib.contextmanager
    def _stretch(self, what, grace_s):
        start = time.time() + grace_s
        yield
        self._record.note("stretch", what=what, start=start)
