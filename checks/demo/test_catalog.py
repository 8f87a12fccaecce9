"""While the catalog has no leader, rules, transactions and restarts go on."""

from by_hand import ClusterCase, kill, type_in
from campus import until

BUILDINGS = ("a", "b", "c")
SITE = {
    "gateways.csv": "gateway\n" + "".join(f"{name}/gw\n" for name in BUILDINGS),
    "devices.csv": "device,gateway,wake_period_s,on_demand\n"
    + "".join(f"{name}/{kind},{name}/gw,1,yes\n" for name in BUILDINGS for kind in ("button", "lamp")),
    "points.csv": "device,point,role,type,initial,expires_s\n"
    + "".join(f"{name}/button,press,event,number,,never\n{name}/lamp,level,actuator,number,0,\n" for name in BUILDINGS),
    "rules/lamps.rules": "".join(
        f'rule light-{name}\nwhen\nget {name}/button ("press", ?n)\ndo\nput {name}/lamp ("level", ?n)\nend\n' for name in BUILDINGS
    ),
}


class CatalogTest(ClusterCase):
    def start_coordinator(self, number):
        return super().start_coordinator(number, replicas=1)

    def test_a_building_serves_and_restarts_while_the_catalogs_only_member_is_dead(self):
        self.write_site(SITE)
        self.issue(3)
        nodes = {number: self.start_coordinator(number) for number in (1, 2, 3)}
        for number in (2, 3):
            self.rouse("member", "add", f"coordinator-{number}")
        self.rouse("apply", "site")
        gateways, devices = self.start_gateways(), self.start_devices()
        self.await_joined(2 * len(BUILDINGS))
        status = self.rouse("status")
        dead = int(status["catalog_leader"][-1])
        alive = dead % 3 + 1
        name = until("a building on another coordinator", lambda: next(
            (row["name"] for row in self.rouse("status")["buildings"] if row["members"] == [f"coordinator-{alive}"]), None))

        kill(nodes[dead])
        type_in(devices, f"{name}/button press 11")
        devices.printed(rf'{name}/lamp act \("level", 11\)')

        kill(nodes[alive])
        kill(gateways)
        self.start_coordinator(alive)
        self.start_gateways()
        type_in(devices, f"{name}/button press 12")
        devices.printed(rf'{name}/lamp act \("level", 12\)')
        self.assertEqual(self.rouse("txn", "--wait", "--deadline-ms", "20000", f'put {name}/lamp ("level", 13)')["outcome"], "committed")
        devices.printed(rf'{name}/lamp act \("level", 13\)')
        self.assertEqual(self.run_rouse("token", "create", "late", "--role", "viewer", "--patience", "2").returncode, 1)
