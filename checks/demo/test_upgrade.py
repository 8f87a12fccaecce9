"""The steps of docs/guide/upgrading.md, and a change of replicas, on real processes. Each test prints how long service was out."""

import os
import signal
import time
import unittest

from by_hand import ClusterCase, kill, type_in
from campus import ROUSE, until
from clerks import Clerks
from next_release import next_release
from visitors import Visitors

FIRST_RELEASE = os.environ.get("ROUSE_0_1_0")
SECOND_RELEASE = os.environ.get("ROUSE_0_2_0")
THIRD_RELEASE = os.environ.get("ROUSE_0_3_0")
FOURTH_RELEASE = os.environ.get("ROUSE_0_4_0")
FIFTH_RELEASE = os.environ.get("ROUSE_0_4_1")
LAST_RELEASE = os.environ.get("ROUSE_0_5_0")
NEXT_RELEASE = os.environ.get("ROUSE_NEXT")
LAMPS = ["b1/lamp", "b1/pending", "b1/locked", "b1/slow", "b2/lamp"]
SITE = {
    "gateways.csv": "gateway,backup\nb1/gw,b1/spare\nb1/spare,\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,allowance_ua\n"
                   + "".join(f"{name},b1/gw,1,yes,6000\n" for name in ["b1/door", *LAMPS]),
    "points.csv": "device,point,role,type,initial,expires_s\nb1/door,badge,event,number,,never\n"
                  + "".join(f"{name},level,actuator,number,0,\n" for name in LAMPS),
    "rules/door.rules": """
        bag b1/admitted
        rule admit
        when
          get b1/door ("badge", ?id)
        do
          put b1/admitted (?id)
          put b1/lamp ("level", ?id)
          put b2/lamp ("level", ?id)
        end
    """,
}


class UpgradeTest(ClusterCase):
    def start_coordinators(self):
        return {number: self.start_coordinator(number) for number in self.apis}

    def start_site(self):
        self.rouse("apply", "site")
        self.gateways = {name: self.start_gateway(name) for name in ("b1/gw", "b1/spare")}
        devices = self.start_devices()
        self.await_joined(6)
        return Visitors(devices, "b1/door", "b2/lamp")

    def restart(self, number):
        until("a safe moment", lambda: self.rouse("status")["coordinators"][number - 1]["safe_to_restart"])
        self.coordinators[number].stop()
        self.coordinators[number] = self.start_coordinator(number)
        self.await_spare(2)

    def await_spare(self, failures):
        until(f"{failures} failures to spare", lambda: self.rouse("status")["failures_to_spare"] == failures)

    def assert_each_admitted_once(self, visitors, what):
        self.assertEqual(self.rouse("rd", "b1/admitted")["size"], len(visitors.waits))
        print(f"\n{what}: {visitors}")

    def test_three_replicas_become_five_while_rules_fire_and_then_two_may_die(self):
        self.write_site(SITE)
        self.issue(3)
        first = self.start_coordinators()
        with self.start_site() as visitors:
            self.await_spare(1)
            for number in 4, 5:
                self.issue(number)
                self.start_coordinator(number)
                self.rouse("member", "add", f"coordinator-{number}")
            self.rouse("member", "replicas", "5")
            self.await_spare(2)
            kill(first[1])
            kill(first[2])
            self.await_spare(0)
            visitors.await_more(20)

        self.assert_each_admitted_once(visitors, "three to five replicas, and two killed")

    def test_the_next_release_is_held_back_until_every_node_has_it(self):
        self.write_site(SITE)
        self.issue(5)
        self.coordinators = self.start_coordinators()
        visitors = self.start_site()
        newer = NEXT_RELEASE or next_release(self.coordinators[1], self.folder / "next", "rouse.DeviceSpec.hardware_id")
        version = self.rouse("status")["cluster_version"]
        rows = SITE["devices.csv"].splitlines()
        self.write_site({"devices.csv": "\n".join(
            [rows[0] + ",hardware_id", *(row + ("," + "f4" * 8) * ("b1/slow" in row) for row in rows[1:])])})

        with visitors:
            for self.launcher, number in (newer, 1), (newer, 2), (newer, 3), (newer, 4), (ROUSE, 2), (newer, 2):
                self.restart(number)
                visitors.await_more(5)
            status = self.rouse("status")
            self.assertEqual([node["release"] == self.release for node in status["coordinators"]], [False] * 4 + [True])
            self.assertEqual(status["cluster_version"], version)
            self.assertIn("finish the upgrade first", self.run_rouse("apply", "site").stderr)

            self.restart(5)
            until("the version to rise", lambda: self.rouse("status")["cluster_version"] == version + 1)
            self.rouse("apply", "site")
            self.launcher = ROUSE
            self.coordinators[3].stop()
            old = self.start_coordinator(3)
            old.printed(f"cluster version {version + 1}.*upgrade this node")
            self.assertEqual(old.process.wait(), 70)
            visitors.await_more(5)

        self.assert_each_admitted_once(visitors, "to the next release")

    def test_every_node_is_restarted_in_turn_while_rules_fire(self):
        self.write_site(SITE)
        self.issue(5)
        self.coordinators = self.start_coordinators()
        with self.start_site() as visitors:
            for number in self.apis:
                self.restart(number)
            for name in "b1/spare", "b1/gw":
                self.gateways[name].stop()
                self.start_gateway(name).printed("running")
                visitors.await_more(20)

        self.assert_each_admitted_once(visitors, "restarts in turn")
        status = self.rouse("status")
        self.assertEqual({node["release"] for node in status["coordinators"]}, {self.release})
        self.assertEqual(status["buildings"][0]["gateway_releases"], {"b1/gw": self.release, "b1/spare": self.release})

    @unittest.skipUnless(LAST_RELEASE, "set ROUSE_0_5_0 to the launcher of a build of 0.5.0")
    def test_a_loaded_cluster_of_the_last_release_can_go_back_before_its_last_node_and_is_upgraded_without_loss(self):
        self.upgrade_under_load(LAST_RELEASE, "0.5.0", version=6)

    @unittest.skipUnless(FIFTH_RELEASE, "set ROUSE_0_4_1 to the launcher of a build of 0.4.1")
    def test_a_loaded_cluster_of_the_fifth_release_can_go_back_before_its_last_node_and_is_upgraded_without_loss(self):
        self.upgrade_under_load(FIFTH_RELEASE, "0.4.1", version=5)

    def upgrade_under_load(self, launcher, release, version):
        self.launcher = launcher
        self.write_site({**SITE, "rules/orders.rules": Clerks.BAGS})
        self.issue(5)
        self.coordinators = self.start_coordinators()
        with self.start_site() as visitors, Clerks(self) as clerks:
            for self.launcher, numbers in (ROUSE, [1, 2, 3, 4]), (launcher, [1, 2, 3, 4]), (ROUSE, [5, 4, 3, 2, 1]):
                for number in numbers:
                    self.assertEqual(self.rouse("status")["cluster_version"], version)
                    self.restart(number)
                    visitors.await_more(5)
                    clerks.await_more(20)
            until("the version to rise", lambda: self.rouse("status")["cluster_version"] > version)
            for name in "b1/spare", "b1/gw":
                self.gateways[name].stop()
                self.start_gateway(name).printed("running")
                visitors.await_more(20)

        self.assert_each_admitted_once(visitors, f"from {release}, beside {len(clerks.numbers)} orders")
        self.assertCountEqual(clerks.filed(), [list(order) for order in clerks.numbers.items()])
        self.assertEqual(sorted(clerks.numbers.values()), list(range(len(clerks.numbers))))
        first = next(iter(clerks.numbers))
        self.assertEqual(clerks.order(first), clerks.numbers[first], "a key from before the upgrade keeps its answer")
        self.assertEqual(self.tuples("b1/next"), [[len(clerks.numbers)]])
        until("the whole audit", lambda: self.run_rouse("audit").returncode == 0)
        self.assertEqual([record["action"]["subject"] for record in self.rouse("audit", "apply")["records"]], ["site version 1"])

        self.launcher = launcher
        self.coordinators[3].stop()
        self.assertEqual(self.start_coordinator(3).process.wait(120), 70)

    @unittest.skipUnless(LAST_RELEASE, "set ROUSE_0_5_0 to the launcher of a build of 0.5.0")
    def test_firmware_of_the_last_release_is_served_and_its_flash_opens_on_the_new(self):
        self.update_firmware(LAST_RELEASE, radio_version="5")

    @unittest.skipUnless(FIFTH_RELEASE, "set ROUSE_0_4_1 to the launcher of a build of 0.4.1")
    def test_firmware_of_the_fifth_release_is_served_and_its_flash_opens_on_the_new(self):
        self.update_firmware(FIFTH_RELEASE, radio_version="4")

    def update_firmware(self, launcher, radio_version):
        def hold_both(level):
            lines = "; ".join(f'hold {lamp} ("level", {level}) for 10m' for lamp in ("b1/lamp", "b2/lamp"))
            return self.rouse("txn", "--wait", "may end apart", lines)["parts"]

        def versions():
            return {version for building in self.rouse("status")["buildings"] for version in building["radio_versions"]}

        self.write_site(SITE)
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("apply", "site")
        self.start_gateway("b1/gw")
        self.launcher = launcher
        devices = self.start_devices()
        self.launcher = ROUSE
        self.await_joined(6)
        self.assertEqual(versions(), {radio_version})
        self.assertEqual({part["state"] for part in hold_both(7)}, {"applied"})

        devices.stop()
        devices = self.start_devices()
        until("the new firmware to be heard", lambda: versions() == {"5"})

        self.assertEqual(hold_both(8), [{"device": lamp, "state": "applied"} for lamp in ("b1/lamp", "b2/lamp")])
        self.assertNotIn("restore", devices.text())
        self.assertTrue(list(self.folder.glob("data/**/epochs")))

    @unittest.skipUnless(THIRD_RELEASE, "set ROUSE_0_3_0 to the launcher of a build of 0.3.0")
    def test_the_disks_of_the_third_release_open_after_every_node_was_stopped(self):
        self.launcher = THIRD_RELEASE
        self.write_site(SITE)
        self.issue(3)
        old = self.start_coordinators()
        self.rouse("apply", "site")
        gateway = self.start_gateway("b1/gw")
        self.rouse("put", "b1/admitted", "(1)")
        for process in gateway, *old.values():
            kill(process)

        self.launcher = ROUSE
        self.start_coordinators()
        until("the version to rise", lambda: self.rouse("status")["cluster_version"] > 5)
        self.start_gateway("b1/gw")
        cell = self.start_devices()
        self.await_joined(6)
        type_in(cell, "b1/door badge 2")
        cell.printed(r'b2/lamp act \("level", 2\)')

        self.assertEqual(self.tuples("b1/admitted"), [[1], [2]])
        until("the whole audit", lambda: self.run_rouse("audit").returncode == 0)
        self.assertEqual([record["action"]["subject"] for record in self.rouse("audit", "apply")["records"]], ["site version 1"])

    @unittest.skipUnless(SECOND_RELEASE, "set ROUSE_0_2_0 to the launcher of a build of 0.2.0")
    def test_nodes_of_the_second_release_are_refused_until_all_are_upgraded(self):
        self.upgrade_too_gradually(SECOND_RELEASE, "0.2.0")

    @unittest.skipUnless(FOURTH_RELEASE, "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
    def test_nodes_of_the_fourth_release_are_refused_until_all_are_upgraded(self):
        self.upgrade_too_gradually(FOURTH_RELEASE, "0.4.0")

    def upgrade_too_gradually(self, launcher, release):
        """One node at a time. No entry of a new node reaches an old one, which would stop at it."""
        self.launcher = launcher
        self.write_site(SITE)
        self.issue(3)
        old = self.start_coordinators()
        self.rouse("apply", "site")
        gateway = self.start_gateway("b1/gw")
        self.rouse("put", "b1/admitted", "(1)")

        self.launcher = ROUSE
        old[1].stop()
        self.start_coordinator(1).printed(f"runs release {release}.*Stop every coordinator and gateway")
        self.assertEqual([old[number].process.poll() for number in (2, 3)], [None, None])
        kill(old[2])
        self.start_coordinator(2).printed(f"coordinator-3 runs release {release}")
        self.assertIsNone(old[3].process.poll())
        kill(old[3])
        self.start_coordinator(3)
        until("the version to rise", lambda: self.rouse("status")["cluster_version"] > 5)
        until("the gateway to be named", lambda: f"b1/gw runs release {release}" in self.run_rouse("alarms").stdout)
        kill(gateway)
        self.start_gateway("b1/gw")
        cell = self.start_devices()
        self.await_joined(6)
        type_in(cell, "b1/door badge 2")
        cell.printed(r'b2/lamp act \("level", 2\)')

        self.assertEqual(self.tuples("b1/admitted"), [[1], [2]])
        self.assertNotIn("runs release", self.run_rouse("alarms").stdout)

    @unittest.skipUnless(FIRST_RELEASE, "set ROUSE_0_1_0 to the launcher of a build of 0.1.0")
    def test_a_cluster_of_the_first_release_goes_on_with_its_locks_and_pending_parts(self):
        self.launcher = FIRST_RELEASE
        self.write_site(SITE)
        self.issue(3)
        nodes = list(self.start_coordinators().values())
        self.rouse("apply", "site")
        nodes += [self.start_gateway("b1/gw"), self.start_gateway("b1/spare")]
        alone = ["b1/pending", "b1/slow"]
        cell = self.start_devices("--elsewhere", ",".join(alone))
        pending, slow = (self.start_devices("--device", name) for name in alone)
        self.await_joined(6)
        self.rouse("txn", "--wait", "--priority", "manual", 'hold b2/lamp ("level", 50)')
        self.rouse("backup", "before.backup")

        def lock(device, program, key):
            """Leaves the device locked, in a transaction that waits for b1/slow."""
            slow.process.send_signal(signal.SIGSTOP)
            client = self.start("client", self.launcher, "txn", "--key", key, "--deadline-ms", "20000",
                                f'put {device} ("level", 1)', 'put b1/slow ("level", 1)')
            program.printed(f"{device} lock")
            return client

        client = lock("b1/pending", pending, "pending")
        time.sleep(0.5)
        pending.process.send_signal(signal.SIGSTOP)
        slow.process.send_signal(signal.SIGCONT)
        client.printed("b1/pending is pending")
        until("b1/slow to be free", lambda: {"device": "b1/slow", "state": "applied"} in self.rouse("outcome", "pending")["parts"])
        kill(lock("b1/locked", cell, "undecided"))

        stopped = time.monotonic()
        for node in nodes:
            kill(node)
        type_in(cell, "b1/door badge 7")
        cell.printed("b1/door publish")
        self.launcher = ROUSE
        self.start_coordinators()
        until("the version to rise", lambda: self.rouse("status")["cluster_version"] > 5)
        self.start_gateway("b1/gw")
        for firmware in cell, pending:
            kill(firmware)
        cell = self.start_devices("--elsewhere", ",".join(alone))
        pending = self.start_devices("--device", "b1/pending")
        pending.printed(r'act \("level", 1\)')
        cell.printed("b1/locked unlock")
        settled = time.monotonic()

        self.assertEqual(self.rouse("outcome", "undecided")["reason"], "failover")
        self.assertNotIn("b1/locked act", cell.text())
        self.assertNotIn("restore", cell.text() + pending.text())
        until("the badge", lambda: self.tuples("b1/door") == [["badge", 7]])
        self.assertEqual(self.tuples("b1/admitted"), [], "the whole rule waits for the hold on one of its lamps")
        self.assertNotIn('lamp act ("level", 7)', cell.text())
        self.rouse("txn", "--priority", "manual", 'release b2/lamp ("level")')
        cell.printed(r'b1/lamp act \("level", 7\)')
        cell.printed(r'b2/lamp act \("level", 7\)')
        self.assertEqual(self.tuples("b1/admitted"), [[7]])

        slow.process.send_signal(signal.SIGCONT)
        until("the old firmware to be named", lambda: "b1/slow speaks version 1" in self.run_rouse("alarms").stdout)
        self.assertRegex(self.run_rouse("status", "--devices").stdout, "b1/pending .* 5\nb1/slow .* 1\n")
        kill(slow)
        self.start_devices("--device", "b1/slow")
        until("the alarm to clear", lambda: "protocol" not in self.run_rouse("alarms").stdout)
        self.assertEqual(self.rouse("put", "b1/slow", '("level", 2)', "--wait")["outcome"], "committed")
        self.assertFalse(self.rouse("apply", "site")["warnings"])
        print(f"\nfrom 0.1.0: all settled after {settled - stopped:.1f} s")
