"""The steps of docs/upgrading.md on real processes. Each test prints how long service was out."""

import os
import signal
import threading
import time
import unittest

from by_hand import ClusterCase, kill, type_in
from campus import ROUSE, until

FIRST_RELEASE = os.environ.get("ROUSE_0_1_0")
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

    def start_gateway(self, name):
        return self.start("gateway", self.launcher, "gateway", "--cluster", "cluster.csv", "--radio", self.radio,
                          "--credentials", f"credentials/gateways/b1%2F{name}")

    def is_safe_to_restart(self, number):
        return self.rouse("status")["coordinators"][number - 1]["safe_to_restart"]

    def test_every_node_is_restarted_in_turn_while_rules_fire(self):
        self.write_site(SITE)
        self.issue(5)
        coordinators = self.start_coordinators()
        self.rouse("apply", "site")
        gateways = {name: self.start_gateway(name) for name in ("gw", "spare")}
        devices = self.start_devices()
        self.await_joined(6)
        waits, done = [], threading.Event()

        def badge_in():
            while not done.wait(0.1):
                began = time.monotonic()
                type_in(devices, f"b1/door badge {len(waits) + 1}")
                devices.printed(rf'b2/lamp act \("level", {len(waits) + 1}\)')
                waits.append(time.monotonic() - began)

        visitors = threading.Thread(target=badge_in)
        visitors.start()
        self.addCleanup(done.set)
        for number in self.apis:
            until("a safe moment", lambda: self.is_safe_to_restart(number))
            coordinators[number].stop()
            coordinators[number] = self.start_coordinator(number)
            until("it to rejoin", lambda: self.rouse("status")["failures_to_spare"] == 2)
        for name in "spare", "gw":
            gateways[name].stop()
            gateways[name] = self.start_gateway(name)
            gateways[name].printed("running")
            until("a few more firings", lambda enough=len(waits) + 20: len(waits) >= enough)
        done.set()
        visitors.join()

        self.assertEqual(self.rouse("rd", "b1/admitted")["size"], len(waits))
        status = self.rouse("status")
        self.assertEqual({node["release"] for node in status["coordinators"]}, {self.release})
        self.assertEqual(status["buildings"][0]["gateway_releases"], {"b1/gw": self.release, "b1/spare": self.release})
        print(f"\nrestarts in turn: {len(waits)} firings, median {sorted(waits)[len(waits) // 2]:.2f} s, longest {max(waits):.2f} s")

    @unittest.skipUnless(FIRST_RELEASE, "set ROUSE_0_1_0 to the launcher of a build of 0.1.0")
    def test_a_cluster_of_the_first_release_goes_on_with_its_locks_and_pending_parts(self):
        self.launcher = FIRST_RELEASE
        self.write_site(SITE)
        self.issue(3)
        nodes = list(self.start_coordinators().values())
        self.rouse("apply", "site")
        nodes += [self.start_gateway("gw"), self.start_gateway("spare")]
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
        kill(lock("b1/locked", cell, "undecided"))

        stopped = time.monotonic()
        for node in nodes:
            kill(node)
        type_in(cell, "b1/door badge 7")
        cell.printed("b1/door publish")
        self.launcher = ROUSE
        self.start_coordinators()
        self.start_gateway("gw")
        for firmware in cell, pending:
            kill(firmware)
        cell = self.start_devices("--elsewhere", ",".join(alone))
        pending = self.start_devices("--device", "b1/pending")
        cell.printed(r'b1/lamp act \("level", 7\)')
        serving = time.monotonic()
        pending.printed(r'act \("level", 1\)')
        cell.printed("b1/locked unlock")
        settled = time.monotonic()

        self.assertEqual(self.rouse("outcome", "undecided")["reason"], "failover")
        self.assertNotIn("b1/locked act", cell.text())
        self.assertNotIn("restore", cell.text() + pending.text())
        self.assertEqual(self.tuples("b1/admitted"), [[7]])
        self.assertNotIn('b2/lamp act ("level", 7)', cell.text())
        self.rouse("txn", "--priority", "manual", 'release b2/lamp ("level")')
        cell.printed(r'b2/lamp act \("level", 7\)')

        slow.process.send_signal(signal.SIGCONT)
        until("the old firmware to be named", lambda: "b1/slow speaks version 1" in self.run_rouse("alarms").stdout)
        self.assertRegex(self.run_rouse("status", "--devices").stdout, "b1/pending .* 2\nb1/slow .* 1\n")
        kill(slow)
        self.start_devices("--device", "b1/slow")
        until("the alarm to clear", lambda: "protocol" not in self.run_rouse("alarms").stdout)
        self.assertEqual(self.rouse("put", "b1/slow", '("level", 2)', "--wait")["outcome"], "committed")
        self.assertFalse(self.rouse("apply", "site")["warnings"])
        print(f"\nfrom 0.1.0: the first firing after {serving - stopped:.1f} s, all settled after {settled - stopped:.1f} s")
