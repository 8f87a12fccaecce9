"""The site under test. Every tuple in it is a (name, number) pair that is written at most once."""

from dataclasses import dataclass

from wing import site as wing_site

TOKEN_UNIT = 10_000_000  # A token's value is its identity times this, plus the stamp of its last move.
VALVE_MAX = 5_000_000
BUSY_CELLS = 30  # About so many have rooms that clients use.
EDITIONS = 50
PACE_S = 2
LINGER_S = 1
KNOCK_S = 1  # A knock expires after this, and its rule has as long to decide.
OPENINGS = {
    "pace": f"at most every {PACE_S}s\nwhen", "linger": f"when for {LINGER_S}s", "answer": f"deadline {KNOCK_S}s\nwhen",
    "smoke": "priority safety\nwhen", "shut": "priority safety\nwhen",
    "supply": "deadline 1s\nwhen",  # It aborts before the operator has reset a latch.
}

# device: (wake period in seconds, has a wake-up receiver, [(point, role, max, initial)])
DEVICES = {
    "button": (20, True, [("press", "event", "", "")]),
    "co2": (20, True, [("ppm", "sensor", "", 0)]),
    "damper": (2, True, [("position", "actuator", "", 0)]),
    "fan": (2, True, [("position", "actuator", "", 0)]),
    "vent": (5, True, [("position", "actuator", "", 0)]),
    "valve": (1, False, [("position", "actuator", VALVE_MAX, 0)]),
    "locker": (2, True, [("count", "slot", "", 0), ("token", "slot", "", "")]),
}
# Each building has one plant, for the rarer kinds of rule and request. The role `held` is an actuator that takes holds,
# and `held long` one that takes a single hold of over a minute.
PUMP = (2, True, [("speed", "held", "", 0), ("mark", "actuator", "", 0)])
PLANT = {
    "bell": DEVICES["button"], "reader": DEVICES["button"], "damp": DEVICES["co2"], "heat": DEVICES["co2"],
    "door": (20, True, [("knock", "event", "", "")]),
    "latch": DEVICES["fan"], "spare": DEVICES["fan"], "pump-1": PUMP, "pump-2": PUMP,
    "stile-in": DEVICES["button"], "stile-out": DEVICES["button"], "arm-in": DEVICES["fan"], "arm-out": DEVICES["fan"],
    "smoke": DEVICES["co2"], "light": DEVICES["co2"], "blind": DEVICES["fan"],
    "boost": (2, True, [("speed", "held long", "", 0)]),
    "sun": DEVICES["co2"], "shade-1": DEVICES["fan"], "shade-2": DEVICES["fan"], "shade-3": DEVICES["vent"],
    "sky": DEVICES["co2"], "lamp-1": DEVICES["fan"], "lamp-2": DEVICES["fan"], "lamp-3": DEVICES["vent"],
    "leak": DEVICES["button"], "clear": DEVICES["button"], "demand": DEVICES["button"], "gas": DEVICES["fan"],
    "switch": (20, True, [("start", "event", "", ""), ("stop", "event", "", "")]), "motor": DEVICES["vent"],
}


@dataclass(frozen=True)
class Room:
    name: str
    building: str
    cell: int


class Campus:
    def __init__(self, buildings, cells, rooms_a_cell, annex=None, wing=None, rules_reset=True):
        self.annex, self.wing, self._rules_reset = annex, wing, rules_reset
        self.buildings = [f"b{n + 1:02}" for n in range(buildings)]
        homes = [cell * buildings // cells for cell in range(cells)]
        self.gateways = [f"{self.buildings[home]}/c{cell:03}/gw" for cell, home in enumerate(homes)]
        self.rooms = []
        for cell, home in enumerate(homes):
            for n in range(rooms_a_cell):
                building = self.buildings[(home + (n == 1)) % buildings]  # Every cell spans two buildings.
                self.rooms.append(Room(f"{building}/c{cell:03}/room-{n}", building, cell))
        # Clients keep to a few rooms, where they meet one another and the rules.
        busy_cells = range(0, cells, max(1, cells // BUSY_CELLS))
        self.busy_rooms = [self.rooms[cell * rooms_a_cell + n] for cell in busy_cells for n in (0, 1)]
        self.plants = [Room(f"{building}/plant", building, homes.index(n)) for n, building in enumerate(self.buildings)]
        self.store_bags = self._store_bags()

    def _store_bags(self):
        bags = {f"{self.buildings[0]}/leavers": [("count", 0)]}
        for n, building in enumerate(self.buildings):
            bags[f"{building}/census"] = [("count", 0)]
            bags[f"{building}/flag"] = []
            for k, pool in enumerate(("pool-a", "pool-b")):
                bags[f"{building}/{pool}"] = [("token", (n * 20 + k * 10 + i + 1) * TOKEN_UNIT) for i in range(10)]
        for room in self.rooms + self.plants:
            bags[f"{room.name}/receipts"] = []
        for plant in self.plants:
            bags[f"{plant.name}/turns"] = [("count", 0)]
            bags[f"{plant.name}/last"] = [("refused", 0)]
            bags[f"{plant.name}/editions"] = [("edition", n) for n in range(EDITIONS)]
        return bags

    def _rules(self, edition):
        """Each rule's name, with its `when` line and its `do` lines."""
        rules = {}
        for n, room in enumerate(self.rooms):
            other = self.rooms[(n + 1) % len(self.rooms)]
            then = ["then"] if room.name.endswith("room-0") else []
            rules[f"press:{room.name}"] = [
                f'get {room.name}/button ("press", ?id)',
                f'get {room.building}/census ("count", ?n)',
                f'put {room.building}/census ("count", ?n + 1)',
                f'put {room.name}/damper ("position", ?id)',
                *then,
                f'put {other.name}/fan ("position", ?id)',
                *then,
                f'put {room.name}/receipts ("receipt", ?id)',
            ]
            rules[f"air:{room.name}"] = [
                f'rd {room.name}/co2 ("ppm", ?p > 1000)',
                f'put {room.name}/vent ("position", ?p)',
                f'put {room.name}/receipts ("receipt", ?p)',
            ]
        for n, plant in enumerate(self.plants):
            rules.update(_plant_rules(plant.name, edition))
            rules.update(_stile_rules(plant.name, f"{self.buildings[n - 1]}/census", f"{self.buildings[0]}/leavers"))
            rules.update(_gas_rules(plant.name))
            rules.update(_sending_rules(plant.name, self.plants[n - 1].name, self.plants[n - 2].name))
        return rules

    def _resets(self):
        """What each rule says that it resets. `supply` names another plant's rule, so its own plant's latch must stop it."""
        resets = {}
        for n, plant in enumerate(self.plants if self._rules_reset else ()):
            resets[f"reopen:{plant.name}"] = [f"shut:{plant.name}" if n % 2 else "shut"]
            resets[f"supply:{plant.name}"] = [f"shut:{self.plants[n - 1].name}"]
        return resets

    def _devices(self):
        for zones, kinds in ((self.rooms, DEVICES), (self.plants, PLANT)):
            for zone in zones:
                for kind, (wake_s, on_demand, points) in kinds.items():
                    yield f"{zone.name}/{kind}", zone.cell, wake_s, on_demand, points

    def busy_devices(self, building):
        """Those of its plant, and of its rooms that clients use."""
        zones = {zone.name for zone in self.busy_rooms + self.plants if zone.building == building}
        return [name for name, *_ in self._devices() if name.rpartition("/")[0] in zones]

    def zones_by_cell(self):
        """For each cell, the devices of each room or plant that can be asked to vote."""
        cells = [{} for _ in self.gateways]
        for name, cell, *_ in self._devices():
            zone, _, kind = name.rpartition("/")
            if kind != "spare":
                cells[cell].setdefault(zone, []).append(name)
        return [list(zones.values()) for zones in cells]

    def files(self, edition):
        """The site folder. Editions differ in one rule of each building, and in the order of the points' rows."""
        # Neighbouring gateways run in different processes, so a backup outlives its primary.
        gateways = [(name, self.gateways[c ^ 1]) for c, name in enumerate(self.gateways)]
        devices, points = [], []
        for name, cell, wake_s, on_demand, own_points in self._devices():
            devices.append((name, self.gateways[cell], wake_s, "yes" if on_demand else "no"))
            for point, role, most, initial in own_points:
                role = "actuator" if role.startswith("held") else role
                expires_s = {"press": "never", "start": "never", "stop": "never", "knock": KNOCK_S}.get(point, "")
                points.append((name, point, role, "number", "", most, initial, expires_s))
        text, resets = [], self._resets()
        for bag, tuples in self.store_bags.items():
            holds = ", ".join(f'("{name}", {value})' for name, value in tuples)
            text.append(f"bag {bag} holds {holds}" if holds else f"bag {bag}")
        for name, (when, *do) in self._rules(edition).items():
            text += [f"rule {name}", *(f"resets {other}" for other in resets.get(name, ()))]
            text += [OPENINGS.get(name.partition(":")[0], "when"), when, "do", *do, "end"]
        tables = {
            "gateways.csv": _rows("gateway,backup", gateways),
            "devices.csv": _rows("device,gateway,wake_period_s,on_demand", devices),
            "points.csv": _rows("device,point,role,type,min,max,initial,expires_s", points[:: -1 if edition % 2 else 1]),
        }
        more = [self.annex.tables() if self.annex else {}, wing_site.tables(backup=self.gateways[1]) if self.wing else {}]
        return {
            **{name: _table(rows + [row for each in more for row in each.get(name, ())]) for name, rows in tables.items()},
            "rules/campus.rules": "\n".join(text) + "\n",
            **({"rules/annex.rules": self.annex.rules()} if self.annex else {}),
            **({"rules/wing.rules": self.wing.rules()} if self.wing else {}),
        }

    def describe(self):
        """What the judge needs to know of the site."""
        initial = [[bag, *pair] for bag, pairs in self.store_bags.items() for pair in pairs]
        devices = {}
        for name, cell, wake_s, _, points in self._devices():
            devices[name] = {
                "cell": cell,
                "wake_s": wake_s,
                "roles": {point: role for point, role, _, _ in points},
                "max": {point: most for point, _, most, _ in points if most != ""},
            }
            initial += [[name, point, first] for point, role, _, first in points if first != "" and role != "sensor"]
        return {
            "initial": initial, "devices": devices, "rules": self._rules("?edition"), "token_unit": TOKEN_UNIT,
            "every_s": {"pace": PACE_S}, "for_s": {"linger": LINGER_S}, "taken_within_s": {"knock": 2 * KNOCK_S},
            "priorities": {"smoke": "safety", "shut": "safety"}, "senders": ["follow", "shade", "dim"], "resets": self._resets(),
        }


def _plant_rules(plant, edition):
    receipt = f'put {plant}/receipts ("receipt", ?id)'
    return {
        f"gate:{plant}": [
            f'get {plant}/reader ("press", ?id)',
            f'get {plant}/turns ("count", ?n)',
            "if round((?id + ?n) / 2) * 2 = ?id + ?n",
            f'put {plant}/turns ("count", ?n + 1)',
            f'put {plant}/latch ("position", ?id)',
            "else",
            f'set {plant}/last ("refused", ?id)',
            'alarm "refused", ?id',
        ],
        f"edited:{plant}": [f'get {plant}/bell ("press", ?id)', f'rd {plant}/editions ("edition", {edition})', receipt],
        f"answer:{plant}": [f'get {plant}/door ("knock", ?id)', receipt],
        f"pace:{plant}": [f'rd {plant}/heat ("ppm", ?id > 1000)', receipt],
        f"linger:{plant}": [f'rd {plant}/damp ("ppm", ?id > 1000)', receipt],
        f"smoke:{plant}": [f'rd {plant}/smoke ("ppm", ?id > 1000)', receipt],
        f"start:{plant}": [f'get {plant}/switch ("start", ?id)', f'put {plant}/motor ("position", ?id)', receipt],
        f"stop:{plant}": [f'get {plant}/switch ("stop", ?id)', f'put {plant}/motor ("position", ?id)'],
        f"follow:{plant}": [f'rd {plant}/light ("ppm", ?id > 1000)', f'put {plant}/blind ("position", ?id)'],
    }


def _gas_rules(plant):
    """The first is `safety`, and latches the valve against the others."""
    return {
        f"{rule}:{plant}": [f'get {plant}/{button} ("press", ?id)', f'put {plant}/gas ("position", ?id)']
        for rule, button in (("shut", "leak"), ("reopen", "clear"), ("supply", "demand"))
    }


def _sending_rules(plant, second, third):
    """They only send a reading to actuators, so it may change while those vote: in one building, and in several."""
    return {
        f"shade:{plant}": [
            f'rd {plant}/sun ("ppm", ?id > 1000)',
            *(f'put {plant}/shade-{n} ("position", ?id)' for n in (1, 2, 3)),
        ],
        f"dim:{plant}": [
            f'rd {plant}/sky ("ppm", ?id > 1000)',
            *(f'put {zone}/lamp-{n} ("position", ?id)' for n, zone in enumerate((plant, second, third), 1)),
        ],
    }


def _stile_rules(plant, census, leavers):
    """They take events in one building and count in another, so they run where the counter is."""
    return {
        f"enter:{plant}": [
            f'get {plant}/stile-in ("press", ?id)',
            f'get {census} ("count", ?n)',
            f'put {census} ("count", ?n + 1)',
            f'put {plant}/arm-in ("position", ?id)',
        ],
        f"leave:{plant}": [
            f'get {plant}/stile-out ("press", ?id)',
            f'get {leavers} ("count", ?n)',
            "if round((?id + ?n) / 2) * 2 = ?id + ?n",
            f'put {leavers} ("count", ?n + 1)',
            f'put {plant}/arm-out ("position", ?id)',
            "else",
            f'put {plant}/receipts ("receipt", ?id)',
        ],
    }


def _table(rows):
    columns = list(dict.fromkeys(column for row in rows for column in row))
    return "\n".join([",".join(columns), *(",".join(str(row.get(column, "")) for column in columns) for row in rows)]) + "\n"


def _rows(header, rows):
    return [dict(zip(header.split(","), row)) for row in rows]
