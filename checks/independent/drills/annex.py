"""The buildings `x` and `y`, with their own gateway and devices. Nothing of the main load names them."""

import itertools
import json
import shutil
import signal

from drive.node import wait_until

from .drive_unit import DriveUnit

GATEWAY = "x/gw"
FAN_ID = "f4:ce:36:00:1a:2b:3c:4d"
LAMPS = 40
STACKS, STACK = 24, 12
APART = ("x/ward/det-1", "x/ward/fan", "x/skid/valve", "y/skid/pump")  # Each has a process of its own.
PLANTS = ("x/plant-1", "x/plant-2")
PLANT_APART = ("x/plant-1/pump", "x/plant-1/valve")  # These too, and they append to one file, which orders their moves.
LINGER_S = 20
LOOP_ENDS = 1000

RULES = f"""
bag x/desk
bag x/tally holds ("smoke", 0), ("hour", 0), ("linger", 0), ("flag", 0)
bag x/loop
bag x/flood
bag x/notes
bag y/desk
bag y/loop

rule smoke
  priority safety
when
  rd any x/ward/det-* ("smoke", > 0)
do
  get x/tally ("smoke", ?n)
  put x/tally ("smoke", ?n + 1)
end

rule note-smoke
when
  rd any x/ward/det-* ("smoke", > 0)
do
  set x/desk ("smoke seen", true)
end

rule flag
when
  rd x/desk ("flag", ?f)
do
  get x/tally ("flag", ?n)
  put x/tally ("flag", ?n + 1)
end

rule purge
when
  rd x/desk ("purge", ?n)
do
  put x/lab/damper ("position", ?n)
  put y/lab/fan ("position", ?n)
end

rule vent
  priority safety
when
  rd x/desk ("vent", ?n)
do
  put x/lab/damper ("position", ?n)
  put y/lab/fan ("position", ?n)
end

rule leak
when
  rd x/desk ("leak", ?n)
do
  alarm "leak", ?n
end

rule linger-long
when for {LINGER_S}s
  rd x/desk ("linger")
do
  get x/tally ("linger", ?n)
  put x/tally ("linger", ?n + 1)
end

rule divide
when
  rd x/desk ("divisor", ?d)
  if 1 / ?d > 0
do
  put x/desk ("divided")
end

rule loop
when
  get x/loop ("alone", ?n < {LOOP_ENDS})
do
  put x/loop ("alone", ?n + 1)
end

rule loop-there
when
  get x/loop ("across", ?n < {LOOP_ENDS})
do
  put y/loop ("across", ?n + 1)
end

rule loop-back
when
  get y/loop ("across", ?n < {LOOP_ENDS})
do
  put x/loop ("across", ?n + 1)
end
"""

INTERLOCKS = """
never pump-against-valve for plant in x/plant-*
  {plant}/pump ("position", > 0)
  {plant}/valve ("position", < 10)
  exempt burst
end

rule burst
  priority safety
when
  get x/desk ("burst", ?n)
do
  put x/plant-1/valve ("position", ?n)
end
"""


class Annex:
    def __init__(self, has_interlocks):
        self.has_interlocks, self.plants = has_interlocks, PLANTS
        self.drive = DriveUnit()
        self.buildings = ["x", "y"]
        self.fan, self.out_of_service, self.more_rules = "x/ward/fan", set(), ""
        self.removed = set()
        self.gateway = self.cell = None
        self.apart = {}
        self._cluster = None

    def tables(self):
        """Its rows of each table, by column."""
        devices, points = [], []

        def add(name, point, role, device=None, **more):
            if name in self.removed:
                return
            devices.append({
                "device": name, "gateway": GATEWAY, "wake_period_s": 2, "on_demand": "yes",
                "out_of_service": "yes" if name in self.out_of_service else "", **(device or {}),
            })
            points.append({"device": name, "point": point, "role": role, "type": "number", "initial": 0, **more})

        for n in (1, 2):
            add(f"x/ward/det-{n}", "smoke", "sensor")
            add(f"x/ward/damper-{n}", "position", "actuator")
        for n in range(LAMPS):
            add(f"x/hall/lamp-{n}", "level", "actuator")
        for stack, n in itertools.product(range(STACKS), range(STACK)):
            add(f"x/stack-{stack}/lamp-{n}", "level", "actuator")
        for name in ("x/lab/damper", "y/lab/fan", "x/skid/valve", "y/skid/pump"):
            add(name, "position", "actuator", {"mains": "yes"})
        for n, (plant, name) in enumerate(itertools.product(self.plants, ("pump", "valve"))):
            add(f"{plant}/{name}", "position", "actuator", {"hardware_id": f"{FAN_ID[:-1]}{n}"})
        points.append({"device": f"{self.plants[0]}/pump", "point": "starts", "role": "slot", "type": "number", "initial": 0})
        add("x/lab/gauge", "pascal", "sensor", {"mains": "yes"})
        add("x/ward/blind", "position", "actuator")
        add("x/ward/bell", "press", "event", initial="", expires_s="never")
        add("x/ward/probe", "celsius", "sensor", min=0, max=100, deadband=5)
        add("x/ward/frugal", "level", "actuator", {"allowance_ua": 0.05})
        add(self.fan, "speed", "actuator", {"hardware_id": FAN_ID})
        add("x/ward/drive", "speed", "actuator", {"modbus_host": f"127.0.0.1:{self.drive.port}"}, register="holding 0")
        return {"gateways.csv": [{"gateway": GATEWAY}], "devices.csv": devices, "points.csv": points}

    def rules(self):
        return RULES + INTERLOCKS * self.has_interlocks + self.more_rules

    def place(self, cluster, folder, ports):
        """Makes its nodes, and returns them."""
        self._cluster, self._folder = cluster, folder
        self.drive.listen(next(ports))
        radio = f"--radio=127.0.0.1:{next(ports)}"

        def devices(name, *which):
            return cluster.node(
                name, "devices", folder / "site", f"--credentials={folder / 'credentials'}", f"--data={folder / name}", radio,
                *which, "--show", "--json",
            )

        self.gateway = cluster.gateway("annex-gateway", [GATEWAY], radio)
        self.cell = devices("annex-cell", f"--cell={GATEWAY}", f"--elsewhere={','.join(APART + PLANT_APART)}")
        self.apart = {name: devices(f"annex-{name.replace('/', '-')}", f"--device={name}") for name in APART + PLANT_APART}
        for name in PLANT_APART:
            self.apart[name].output = self.apart[PLANT_APART[0]].output
        return [self.gateway, self.cell, *self.apart.values()]

    def start(self):
        self._cluster.start([self.gateway, self.cell])
        self._cluster.start(list(self.apart.values()))

        def all_have_joined():
            buildings = (self._cluster.status() or {}).get("buildings", [])
            return {"x", "y"} <= {each["name"] for each in buildings if each["leader"] and each["joined"] == each["devices"]}

        wait_until("the annex's devices to join", all_have_joined, 120)

    def kill(self, node):
        node.send(signal.SIGKILL)
        node.reap()

    def wipe(self, node):
        shutil.rmtree(self._folder / node.name)

    def sense(self, device, point, value):
        self.apart.get(device, self.cell).type_line(f"{device} {point} {value}")

    def _printed(self, event, device):
        """Each such line of the file to which the device prints."""
        lines = self.apart.get(device, self.cell).output.read_text().split("\n")[:-1]
        return [line for line in map(json.loads, lines) if line.get("event") == event]

    def lines(self, event, prefix):
        """The tuples of each such line that the devices under this name have printed."""
        return [line["tuple"] for line in self._printed(event, prefix) if line["device"].startswith(prefix)]

    def moves(self, *devices):
        """(device, position) for each move of devices that print to one file, in order."""
        acts = (line for line in self._printed("act", devices[0]) if line["device"] in devices)
        return [(line["device"], int(line["tuple"].strip("()").split()[-1])) for line in acts]

    def positions(self, device):
        """Each position that it has moved to."""
        return [position for _, position in self.moves(device)]
