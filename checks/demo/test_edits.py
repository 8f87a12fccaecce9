"""A site that is edited, and a gateway that is stolen, while real processes run it."""

import shutil
import signal
import time

from by_hand import ClusterCase, kill, type_in
from campus import until

POINTS = ["h/vav,reheat,actuator,number,0", "h/vav,damper,actuator,number,0", "h/fan,speed,actuator,number,60",
          "h/smoke,alarm,sensor,boolean,false", "h/frost,alarm,sensor,boolean,false"]
RULES = {
    "smoke": 'when; rd h/smoke ("alarm", true); do; hold h/fan ("speed", 0)',
    "clear": 'when; rd h/smoke ("alarm", false); do; release h/fan ("speed") as smoke',
    "frost": 'when; rd h/frost ("alarm", true); do; hold h/fan ("speed", 10)',
    "thaw": 'when; rd h/frost ("alarm", false); do; release h/fan ("speed") as frost',
}


class SmallSite(ClusterCase):
    def setUp(self):
        super().setUp()
        (self.folder / "site/rules").mkdir(parents=True)
        self.write_site()
        self.issue(3)
        self.coordinators = {number: self.start_coordinator(number) for number in self.apis}
        self.rouse("apply", "site")
        self.gateway = self.start_gateways()
        self.devices = self.start_devices()
        self.await_joined(4)

    def write_site(self, points=POINTS, rules=RULES, fan="h/fan"):
        files = {
            "gateways.csv": "gateway\nh/gw",
            "devices.csv": "device,gateway,wake_period_s,on_demand,hardware_id\n"
                           "h/vav,h/gw,5,yes,\nh/fan,h/gw,5,yes,f4:ce:36:00:00:00:00:01\nh/smoke,h/gw,5,yes,\nh/frost,h/gw,5,yes,",
            "points.csv": "\n".join(["device,point,role,type,initial", *points]),
            "rules/a.rules": "".join(f"rule {name}; priority safety; {text}; end\n" for name, text in rules.items()),
        }
        for name, text in files.items():
            (self.folder / "site" / name).write_text(text.replace("h/fan", fan) + "\n")

    def put(self, bag, fields):
        return self.rouse("put", bag, fields, "--wait")

    def await_commit(self, bag, fields):
        until(f"a commit on {bag}", lambda: self.put(bag, fields)["outcome"] == "committed")

    def restart_devices(self):
        kill(self.devices)
        self.devices = self.start_devices()
        self.devices.printed("running 4 devices")

    def alarms(self):
        return [(alarm["kind"], alarm["subject"]) for building in self.rouse("status")["buildings"] for alarm in building["alarms"]]

    def await_holds(self, *expected):
        until(f"the holds {expected}", lambda: [(hold["device"], hold["owner"]) for hold in self.rouse("holds")["holds"]] == list(expected))


class EditTest(SmallSite):
    def test_a_point_keeps_its_identity_and_a_device_with_other_points_takes_no_part(self):
        swapped = [POINTS[1], POINTS[0], *POINTS[2:]]
        self.write_site(swapped)
        self.rouse("apply", "site")
        self.put("h/vav", '("damper", 70)')
        self.devices.printed(r'h/vav act \("damper", 70\)')

        self.restart_devices()
        self.await_commit("h/vav", '("reheat", 30)')
        self.devices.printed(r'h/vav act \("reheat", 30\)')
        self.assertNotRegex(self.devices.text(), r'"reheat", 70|"damper", 30')

        self.write_site(["h/vav,flow,sensor,number,5", *swapped])
        self.assertIn("Takes no part until it is installed with its new points: 1 device", self.run_rouse("plan", "site").stdout)
        self.rouse("apply", "site")
        self.assertEqual(self.put("h/vav", '("damper", 40)')["reason"], "nok")
        self.assertIn(("mismatch", "h/vav"), self.alarms())

        self.restart_devices()
        self.await_commit("h/vav", '("damper", 40)')
        self.devices.printed(r'h/vav act \("damper", 40\)')
        self.await_health("h/vav", "ok")

    def test_a_hold_outlasts_anothers_release_an_edit_and_a_rename(self):
        type_in(self.devices, "h/smoke alarm true")
        self.await_holds(("h/fan", "smoke"))
        type_in(self.devices, "h/frost alarm true")
        self.await_holds(("h/fan", "frost"), ("h/fan", "smoke"))
        type_in(self.devices, "h/frost alarm false")
        self.await_holds(("h/fan", "smoke"))
        self.assertRegex(self.run_rouse("rd", "h/fan").stdout, r'^\("speed", 0\)  # held by smoke')

        self.write_site(rules={name: RULES[name] for name in ("frost", "thaw")})
        self.assertIn("smoke holds speed of h/fan", self.run_rouse("plan", "site").stdout)
        refused = self.run_rouse("apply", "site")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("smoke holds speed of h/fan", refused.stderr)

        self.write_site(fan="h/supply")
        self.assertIn("h/fan to h/supply, which keeps its state", self.run_rouse("plan", "site").stdout)
        self.rouse("apply", "site")
        self.await_holds(("h/supply", "smoke"))
        self.assertNotIn('h/fan act ("speed", 60)', self.devices.text())
        type_in(self.devices, "h/smoke alarm false")
        self.devices.printed(r'h/fan act \("speed", 60\)')

    def test_harm_is_planned_refused_and_done_only_where_a_flag_names_it(self):
        extra = self.folder / "site/rules/b.rules"
        extra.write_text('bag h/hours holds (0)\nrule chill; priority safety; when; rd h/frost ("alarm", true); do; put h/vav ("reheat", 9); end\n')
        self.rouse("apply", "site")
        self.put("h/hours", "(57)")
        extra.write_text(extra.read_text().replace("(0)", "(1)"))
        self.assertIn("warning: h/hours keeps the tuples that it has", self.run_rouse("apply", "site").stderr)

        extra.unlink()
        self.write_site([*POINTS, "h/fan,flow,sensor,number,5"])
        harms = ["chill would be disarmed", "smoke would be disarmed: h/fan would take no part", "h/hours would lose 2 tuples"]
        planned, refused = self.run_rouse("plan", "site"), self.run_rouse("apply", "site", "--abandon-holds")
        self.assertEqual(refused.returncode, 2)
        for harm in harms:
            self.assertIn(harm, planned.stdout)
            self.assertIn(harm, refused.stderr)

        self.assertRegex(self.run_rouse("rollback", "1", "--disarm", "chill").stderr, "^[^\n]*h/hours would lose")
        self.assertEqual(self.tuples("h/hours"), [[0], [57]])
        self.assertEqual(self.rouse("rollback", "1", "--disarm", "chill", "--drop-tuples", "h/*")["version"], 4)

    def test_a_long_hold_outlasts_a_power_cut_and_ends_on_time(self):
        self.await_commit("h/fan", '("speed", 60)')
        began = time.monotonic()
        self.assertEqual(self.rouse("txn", "--wait", 'hold h/fan ("speed", 100) for 61s')["outcome"], "committed")
        self.devices.printed(r'h/fan act \("speed", 100\)')
        self.devices.process.send_signal(signal.SIGSTOP)
        time.sleep(20)  # The length of the fault.
        self.restart_devices()
        self.devices.printed(r'h/fan act \("speed", 60\)')
        self.assertGreater(time.monotonic() - began, 61)
        self.assertLess(time.monotonic() - began, 75, "the device alone would count 20 s too little")
        self.await_holds()


class TheftTest(SmallSite):
    def start_copy(self, folder):
        return self.start("copy", self.launcher, *self.layout.gateway(self.radio, folder))

    def await_standing(self, node, generation, revoked):
        expected = {"node": node, "generation": generation, "revoked": revoked}
        until(expected, lambda: any(expected.items() <= row.items() for row in self.rouse("certificate", "list")["certificates"]))

    def test_a_stolen_gateway_is_shut_out_and_its_name_lives_on_with_new_secrets(self):
        self.put("h/vav", '("damper", 70)')
        self.rouse("certificate", "revoke", "h/gw")
        self.assertEqual(self.put("h/vav", '("damper", 1)')["reason"], "unreachable")

        issued = self.run_rouse("init", "--site", "site", "--stolen", "h/gw")
        self.assertIn("Install new keys in every device of these cells", issued.stdout)
        self.start_gateways()
        self.await_standing("h/gw", 1, False)
        self.assertEqual(self.put("h/vav", '("damper", 2)')["reason"], "unreachable")

        self.restart_devices()
        self.devices.printed(r'h/vav act \("damper", 70\)')
        self.await_commit("h/vav", '("damper", 3)')

    def test_a_renewed_certificate_ends_the_old_one_through_a_restart_of_every_coordinator(self):
        old = shutil.copytree(next((self.folder / "credentials/gateways").iterdir()), self.folder / "old")
        self.run_rouse("init", "--renew", "h/gw", "--renew", "coordinator-3")
        renewed = self.start_gateways()
        self.await_standing("h/gw", 1, False)
        for program in (self.gateway, renewed, *self.coordinators.values()):
            kill(program)
        restarted = [self.start_coordinator(number) for number in self.apis]
        self.await_standing("coordinator-3", 1, False)

        self.start_copy(old)
        until("the old one to be turned away", lambda: any("h/gw is revoked or has been renewed" in node.text() for node in restarted))
        self.assertEqual(self.put("h/vav", '("damper", 1)')["reason"], "unreachable")
        self.start_gateways()
        self.await_commit("h/vav", '("damper", 2)')

    def test_a_revoked_coordinator_is_left_out_and_a_second_is_refused(self):
        self.rouse("certificate", "revoke", "coordinator-3")
        first = ("--server", f"http://{self.apis[1]}")
        until("it to be down", lambda: [node["up"] for node in self.rouse("status", *first)["coordinators"]] == [True, True, False])
        until("a commit", lambda: self.rouse("put", "h/vav", '("damper", 5)', *first)["outcome"] == "committed")
        self.assertIn("would lose its majority", self.run_rouse("certificate", "revoke", "coordinator-2", *first).stderr)
