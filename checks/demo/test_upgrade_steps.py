"""The changelog's steps from 0.4.1, under load, at a site whose lesser rule undoes a `safety` put."""

import re
import unittest

import test_upgrade
from by_hand import ClusterCase, type_in
from campus import ROUSE, until
from clerks import Clerks
from visitors import Visitors

KITCHEN = """
rule leak; priority safety; when; rd b1/sniffer ("ppm", > 0); do; put b2/gas ("flow", 0); end
rule relight; %s when; get b1/knob ("flow", ?n); rd b1/sniffer ("ppm", 0); do; put b2/gas ("flow", ?n); end
"""
SITE = {
    **test_upgrade.SITE,
    "devices.csv": test_upgrade.SITE["devices.csv"] + "".join(f"{name},b1/gw,1,yes,6000\n" for name in ("b1/sniffer", "b1/knob", "b2/gas")),
    "points.csv": test_upgrade.SITE["points.csv"] + "b1/sniffer,ppm,sensor,number,0,\nb1/knob,flow,event,number,,never\nb2/gas,flow,actuator,number,1,\n",
    "rules/kitchen.rules": KITCHEN % "",
    "rules/orders.rules": Clerks.BAGS,
}


@unittest.skipUnless(test_upgrade.FIFTH_RELEASE, "set ROUSE_0_4_1 to the launcher of a build of 0.4.1")
class UpgradeStepsTest(ClusterCase):
    def flows(self):
        """Each position that the valve itself has taken since its first."""
        return [int(flow) for flow in re.findall(r'b2/gas act \("flow", (\d+)\)', self.devices.text()) if flow != "1"]

    def leak(self):
        moves = len(self.flows())
        type_in(self.devices, "b1/sniffer ppm 9")
        until("the gas to shut", lambda: self.flows()[moves:] == [0])
        type_in(self.devices, "b1/sniffer ppm 0")
        until("clear air", lambda: self.tuples("b1/sniffer") == [["ppm", 0]])

    def relight(self, flow):
        type_in(self.devices, f"b1/knob flow {flow}")
        until("the gas to open", lambda: flow in self.flows())

    def test_a_loaded_cluster_loses_nothing_and_its_lesser_rule_resets_the_latch_once_the_site_says_so(self):
        self.launcher = test_upgrade.FIFTH_RELEASE
        self.write_site(SITE)
        self.issue(3)
        coordinators = {number: self.start_coordinator(number) for number in self.apis}
        self.rouse("apply", "site")
        gateways = {name: self.start_gateway(name) for name in ("b1/spare", "b1/gw")}
        self.devices = self.start_devices()
        self.await_joined(9)

        with Visitors(self.devices, "b1/door", "b2/lamp") as visitors, Clerks(self) as clerks:
            def serve():
                visitors.await_more(5)
                clerks.await_more(20)

            self.leak()
            self.relight(5)
            self.leak()

            self.launcher = ROUSE
            self.assertIn("resets leak", self.run_rouse("check", "site").stderr)
            self.write_site({"rules/kitchen.rules": KITCHEN % "resets leak;"})
            self.assertIn("keep early events", self.run_rouse("check", "site").stderr)
            self.write_site({"rules/kitchen.rules": KITCHEN % "resets leak; keep early events;"})
            self.assertEqual(self.run_rouse("check", "site").returncode, 0)

            for number in self.apis:
                until("a safe moment", lambda: self.rouse("status")["coordinators"][number - 1]["safe_to_restart"])
                coordinators[number].stop()
                self.start_coordinator(number)
                until("a coordinator to spare", lambda: self.rouse("status")["failures_to_spare"] == 1)
                serve()
            until("the version to rise", lambda: self.rouse("status")["cluster_version"] > 5)
            type_in(self.devices, "b1/knob flow 6")
            until("the alarm", lambda: "latched" in self.run_rouse("alarms").stdout)
            self.assertEqual([(latch["device"], latch["rule"]) for latch in self.rouse("latches")["latches"]], [("b2/gas", "leak")])

            for name, gateway in gateways.items():
                gateway.stop()
                self.start_gateway(name).printed("running")
                serve()
            self.assertEqual(self.flows(), [0, 5, 0], "the latch stands until the site is applied")

            self.rouse("apply", "site")
            until("the press that waited", lambda: 6 in self.flows())
            self.leak()
            self.relight(7)
            serve()

        self.assertEqual(self.flows(), [0, 5, 0, 6, 0, 7])
        self.assertEqual(self.tuples("b1/knob") + self.rouse("latches")["latches"], [])
        self.assertEqual(self.rouse("rd", "b1/admitted")["size"], len(visitors.waits))
        self.assertCountEqual(clerks.filed(), [list(order) for order in clerks.numbers.items()])
        self.assertEqual(sorted(clerks.numbers.values()), list(range(len(clerks.numbers))))
        print(f"\nby the changelog's steps, beside {len(clerks.numbers)} orders: {visitors}")
