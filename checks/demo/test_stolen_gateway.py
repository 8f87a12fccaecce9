"""One gateway sends whatever it likes, and the rest of its building goes on."""

import time

from by_hand import ClusterCase
from lying_gateway import LyingGateway
from visitors import Visitors

ROOMS = [f"h/room-{number}/unit" for number in range(130)]
SITE = {
    "gateways.csv": "gateway,backup\nh/gw,\nh/stolen,\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mains\nh/door,h/gw,1,yes,yes\nh/lamp,h/gw,1,yes,yes\n"
                   + "".join(f"{room},h/stolen,5,yes,\n" for room in ROOMS),
    "points.csv": "device,point,role,type,initial\nh/door,badge,event,number,\nh/lamp,level,actuator,number,0\n"
                  + "".join(f"{room},air,sensor,number,0\n{room},call,event,number,\n{room},fan,actuator,number,0\n"
                            for room in ROOMS),
    "rules/a.rules": """
        bag h/calls holds ("count", 0)
        rule admit; when; get h/door ("badge", ?id); do; put h/lamp ("level", ?id); end
        rule air for room in h/room-*; priority safety
        when; rd {room}/unit ("air", ?air > 50); do; put {room}/unit ("fan", ?air); end
        rule call for room in h/room-*; priority safety
        when; get {room}/unit ("call", > 1); do; get h/calls ("count", ?n); put h/calls ("count", ?n + 1); end
    """,
}
HARMS = ["set_off_rules_all_at_once", "set_off_rules_steadily", "pile_up_long_events", "pile_up_short_events", "make_up_items",
         "lie_about_real_parts", "make_up_headers", "send_what_is_slow_to_read", "ask_for_the_directory",
         "pose_as_a_coordinator", "claim_that_devices_are_ahead_of_the_log"]
EACH_FOR_S = 4


class StolenGatewayTest(ClusterCase):
    def test_the_other_cell_is_served_whatever_it_sends(self):
        self.write_site(SITE)
        self.issue(3)
        coordinators = [self.start_coordinator(number) for number in self.apis]
        self.rouse("apply", "site")
        self.start_gateway("h/gw")
        devices = self.start_devices("--cell", "h/gw")
        self.await_joined(2)
        addresses = {name: ("127.0.0.1", port) for name, port in self.layout.peers.items()}
        thief = LyingGateway(self.folder / "credentials/gateways/h%2Fstolen", "h/stolen", "h", addresses)
        self.addCleanup(thief.close)

        for harm in HARMS:
            thief.join()
            with Visitors(devices, "h/door", "h/lamp") as visitors:
                began = time.monotonic()
                while time.monotonic() < began + EACH_FOR_S or len(visitors.waits) < 5 and visitors.is_alive():
                    getattr(thief, harm)()
                    time.sleep(0.01)
                    thief.listen()
            print(f"\n{harm}: {visitors}", end="")
            self.assertEqual([node.process.poll() for node in coordinators], [None] * 3, harm)

        self.assertGreater(thief.commits, 100)
        alarms = self.rouse("status")["buildings"][0]["alarms"]
        self.assertEqual([alarm["subject"] for alarm in alarms if alarm["kind"] == "halted"], ["h/stolen"])
        self.assertNotRegex(self.run_rouse("history", "admit", "--limit", "10000").stdout, "deadline|missed")
