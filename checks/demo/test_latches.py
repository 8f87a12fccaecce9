"""Latches on the command line, and through an upgrade from the release that dated work instead."""

import os
import unittest

from by_hand import ClusterCase, type_in
from campus import ROUSE, until

DATING_RELEASE = os.environ.get("ROUSE_0_4_1")
RULES = """
bag a/gate
rule cook; when; get a/button ("flow", ?n); do; rd a/gate (_); put a/gas ("flow", ?n); end
rule leak; priority safety; when; rd a/leak ("ppm", > 0); do; put b/gas ("flow", 0); end
rule relight; %s when; rd a/leak ("ppm", 0); get a/gate ("relight"); do; put b/gas ("flow", 5); end
"""
SITE = {
    "gateways.csv": "gateway\na/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,allowance_ua\n"
                   + "".join(f"{name},a/gw,1,yes,6000\n" for name in ("a/button", "a/leak", "a/gas", "b/gas")),
    "points.csv": "device,point,role,type,initial,expires_s\na/button,flow,event,number,,never\na/leak,ppm,sensor,number,0,\n"
                  "a/gas,flow,actuator,number,1,\nb/gas,flow,actuator,number,1,\n",
    "rules/kitchen.rules": RULES % "",
}


class LatchesTest(ClusterCase):
    def start_site(self, coordinators):
        self.write_site(SITE)
        self.issue(coordinators)
        self.coordinators = {number: self.start_coordinator(number) for number in self.apis}
        self.rouse("apply", "site")
        self.start_gateways()
        self.devices = self.start_devices()
        self.await_joined(4)

    def leak(self):
        type_in(self.devices, "a/leak ppm 9")
        until("the gas to shut", lambda: self.tuples("b/gas") == [["flow", 0]])
        type_in(self.devices, "a/leak ppm 0")

    def test_a_person_is_told_what_to_name_and_resets_it(self):
        self.start_site(1)
        self.leak()
        [latch] = self.rouse("latches")["latches"]
        self.assertEqual((latch["device"], latch["value"], latch["rule"]), ("b/gas", 0, "leak"))
        self.assertRegex(self.run_rouse("latches").stdout, rf'b/gas +\("flow", 0\) +leak +{latch["txn"]}')
        self.assertIn(f"resets {latch['txn']}", self.run_rouse("why", "b/gas").stdout)

        refused = self.run_rouse("put", "b/gas", '("flow", 3)')
        self.assertEqual(refused.returncode, 1)
        self.assertIn(f"--resets {latch['txn']}", refused.stderr)
        self.assertEqual(self.run_rouse("put", "--resets", "leak", "b/gas", '("flow", 3)').returncode, 2)

        self.assertEqual(self.rouse("put", "--resets", latch["txn"], "b/gas", '("flow", 3)')["outcome"], "committed")
        self.assertEqual(self.run_rouse("latches").stdout.strip(), "Nothing is latched.")

    @unittest.skipUnless(DATING_RELEASE, "set ROUSE_0_4_1 to the launcher of a build of 0.4.1")
    def test_an_upgrade_latches_what_stands_and_revives_no_superseded_event(self):
        self.launcher = DATING_RELEASE
        self.start_site(3)
        for flow in 7, 8:
            type_in(self.devices, f"a/button flow {flow}")
        until("the presses", lambda: len(self.tuples("a/button")) == 2)
        self.rouse("put", "--priority", "safety", "a/gas", '("flow", 0)')
        self.rouse("put", "a/gate", "(1)")
        until("them to be superseded", lambda: "superseded" in self.run_rouse("history", "cook").stdout)
        self.assertEqual(self.rouse("put", "a/gas", '("flow", 2)')["outcome"], "committed")
        self.leak()

        self.launcher = ROUSE
        self.assertIn("give it the line: resets leak", self.run_rouse("check", "site").stderr)
        self.write_site({"rules/kitchen.rules": RULES % "resets leak;"})
        for number in self.apis:
            self.assertNotEqual(self.run_rouse("apply", "site").returncode, 0)
            until("a safe moment", lambda: self.rouse("status")["coordinators"][number - 1]["safe_to_restart"])
            self.coordinators[number].stop()
            self.coordinators[number] = self.start_coordinator(number)
            until("a coordinator to spare", lambda: self.rouse("status")["failures_to_spare"] == 1)
            self.assert_shut_unless_both_leaders_are_old(upgraded=number)
        until("the version to rise", lambda: self.rouse("status")["cluster_version"] > 5)

        self.rouse("put", "a/gate", '("relight")')
        until("the alarm", lambda: "latched" in self.run_rouse("alarms").stdout)
        self.assertRegex(self.run_rouse("plan", "site").stdout, "May reset a latch that stands now: 1 rule\n  relight: flow of b/gas")
        self.rouse("apply", "site")
        until("the reset", lambda: self.tuples("b/gas") == [["flow", 5]])
        until("the old presses to go", lambda: not self.tuples("a/button"))
        self.assertEqual(self.tuples("a/gas"), [["flow", 2]])

    def assert_shut_unless_both_leaders_are_old(self, upgraded):
        def leaders():
            return [building["leader"] for building in self.rouse("status")["buildings"]]
        before = leaders()
        answer = self.rouse("txn", "rd a/gate (1)", 'put b/gas ("flow", 9)')
        print(f"\n{upgraded} upgraded, led by {before}: {answer['outcome']} {answer['detail']}")
        if answer["outcome"] == "committed":
            self.assertTrue(any(all(leader > f"coordinator-{upgraded}" for leader in seen) for seen in (before, leaders())), before)
            self.leak()
