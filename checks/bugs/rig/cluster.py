"""A whole cluster that is started at once, with a process for each node, for faults of disks, clocks and links."""

import glob
import json
import os
import random
import signal
import subprocess
import threading
import time
from functools import partial
from urllib.parse import urlencode

from launcher import Layout, free_radio, gateway_credentials

from . import api
from .case import FOLDER, ROUSE, environment, need, skip_unless, spawn, until, write_files
from .wires import Wire


def site(devices, rules):
    """`devices` is {name: (gateway, [point, ...])}; a point is 'name,role,type,min,max,initial,expires_s'."""
    return {
        "gateways.csv": "gateway\n" + "".join(f"{g}\n" for g in sorted({gateway for gateway, _ in devices.values()})),
        "devices.csv": "device,gateway,wake_period_s,on_demand\n" + "".join(f"{d},{g},2,yes\n" for d, (g, _) in devices.items()),
        "points.csv": "device,point,role,type,min,max,initial,expires_s\n"
        + "".join(f"{d},{p}{',' * (6 - p.count(','))}\n" for d, (_, points) in devices.items() for p in points),
        "rules/site.rules": rules,
    }


class Node:
    def __init__(self, cluster, name, arguments):
        self.cluster, self.name, self.arguments, self.process, self.env = cluster, name, list(arguments), None, environment(400)

    def start(self, *more):
        self.is_up = threading.Event()
        self.process = spawn(self.name, [self.cluster.program, *self.arguments, *more], self.env, partial(self._hear, self.is_up))
        return self

    def _hear(self, is_up, line):
        is_up.set()
        self.last_line = line.strip()
        if line.startswith("{") and '"event"' in line and line.endswith("\n"):
            self.cluster.lines.append({"t": time.time(), **json.loads(line)})

    def type(self, line):
        self.process.type(line)

    def kill(self, number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.end(number)
            for leftover in glob.glob(f"/dev/shm/*faketime_*_{process.pid}"):
                os.remove(leftover)


class Cluster:
    """Each cell has a gateway process and a process of devices. `lines` is what the devices print.

    `places` gives each coordinator's site. A node reaches a coordinator through one of `wires` if `wired(node, coordinator)` says so.
    """

    def __init__(self, files, coordinators=3, replicas=None, clocks=False, places=(), wired=lambda a, b: False, program=ROUSE):
        self.folder, self.program, self.lines, self.token, self.wires = FOLDER, program, [], None, {}
        self.write(files)
        radios = {row.split(",")[0]: free_radio() for row in files["gateways.csv"].split()[1:]}
        self.layout = layout = Layout(FOLDER, coordinators)
        self.apis, self.peers = list(layout.apis.values()), layout.peers
        self.places = dict(zip(self.peers, places))
        self.cell_of = dict(row.split(",")[:2] for row in files["devices.csv"].split()[1:])

        def table(name):
            self.wires |= {(name, c): Wire(port) for c, port in self.peers.items() if c != name and wired(name, c)}
            ports = self.peers | {c: wire.port for (node, c), wire in self.wires.items() if node == name}
            layout.write_cluster_file(f"{name}.csv", ports, self.places)
            return f"{name}.csv"

        self.coordinators = [Node(self, c, layout.coordinator(n, c, replicas or coordinators, table(c))) for n, c in enumerate(self.peers, 1)]
        self.gateways = {
            cell: Node(self, f"gateway-{n}", [
                *layout.gateway(f"{cell}={radio}", gateway_credentials(cell), cluster=table(f"gateway-{n}")), f"--data=gateway-{n}"])
            for n, (cell, radio) in enumerate(radios.items())}
        self.devices = {
            cell: Node(self, f"devices-{n}", [*layout.devices(radio, f"flash-{n}"), f"--cell={cell}", "--json"])
            for n, (cell, radio) in enumerate(radios.items())}
        for node in self.coordinators if clocks else ():
            libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            skip_unless(libraries, "libfaketime is not installed")
            self.set_clock(node, 0)
            node.env |= {"LD_PRELOAD": libraries[0], "FAKETIME_TIMESTAMP_FILE": str(FOLDER / f"{node.name}.clock"),
                         "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def __enter__(self):
        self.rouse(*self.layout.init())
        self.start(self.coordinators + list(self.gateways.values()))
        self.rouse("apply", "site", "--patience=120")
        self.token = json.loads(self.rouse("token", "create", "check", "--role=admin", "--safety", "--json", "--patience=60"))["secret"]
        self.start(self.devices.values())
        until("every device to join", lambda: all(b.get("leader") and b["joined"] == b["devices"] for b in self.buildings() or [{}]))
        return self

    def __exit__(self, *_):
        for node in [*self.coordinators, *self.gateways.values(), *self.devices.values()]:
            node.kill()

    def write(self, files):
        write_files(files, "site")

    def set_clock(self, node, seconds):
        """Moves a coordinator's date and time, within 2 s. Its monotonic clock is left alone."""
        (FOLDER / "clock").write_text(f"{int(seconds):+d}\n")
        os.replace(FOLDER / "clock", FOLDER / f"{node.name}.clock")

    def set_radio_links(self, links):
        """Gives devices their (hops, loss), before the cluster starts."""
        rows = "".join("%s,%d,%s\n" % (device, *links.get(device, (1, 0.1))) for device in self.cell_of)
        write_files({"links.csv": "device,hops,loss\n" + rows, "stimuli.csv": "at_ms,device,point,value,expects\n",
                     "scenario.yaml": f"duration: 3600s\nseed: {random.randrange(10**6)}\n"}, ".")
        for node in self.devices.values():
            node.arguments[1] = "."

    def line(self, up):
        """Cuts or mends all wires."""
        for wire in self.wires.values():
            wire.reset()
            wire.stall(not up)

    def rouse(self, *arguments, check=True):
        done = subprocess.run([self.program, *arguments], cwd=FOLDER, env=environment(400), capture_output=True, text=True)
        need(not check or done.returncode == 0, f"rouse {arguments[0]} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout if check else (done.returncode, done.stdout + done.stderr)

    def start(self, nodes):
        for node in [node.start() for node in nodes]:
            until(f"{node.name} to start", lambda: node.is_up.is_set() or node.process.poll() is not None)
            need(node.is_up.is_set(), f"{node.name} exited with {node.process.poll()}: " + (FOLDER / f"{node.name}.log").read_text()[-2000:])

    def call(self, method, path, body=None, node=None, timeout=20, token=None, **query):
        """(status, body) from the coordinator of that index, or from the first that answers. The status 0 is no answer."""
        asked = [node] if node is not None else [n for n, each in enumerate(self.coordinators) if each.process]
        return api.request([self.apis[n] for n in asked], token or self.token, method,
                           path + ("?" + urlencode(query) if query else ""), body, timeout)

    def get(self, path, **query):
        return until(path, lambda: (answer := self.call("GET", path, **query))[0] == 200 and answer[1])

    def txn(self, lines, **fields):
        return api.transact(self.call, lines, **fields)

    def commit(self, lines, **fields):
        answer = self.txn(lines, **fields)
        need(answer.get("outcome") == "committed", answer)
        return answer

    def buildings(self):
        return self.call("GET", "/v1/status")[1].get("buildings", [])

    def leader(self, building):
        name = until("a leader", lambda: next((b.get("leader") for b in self.buildings() if b["name"] == building), None))
        return next(node for node in self.coordinators if node.name == name)

    def bag(self, name):
        return [entry["tuple"] for entry in self.get(f"/v1/bags/{name}", limit=10000)["entries"]]

    def history(self, building, **query):
        rows = []
        while query.get("before") != 0:
            page = self.get("/v1/history", building=building, limit=1000, **query)
            rows, query["before"] = rows + page["decisions"], page["before"]
        return rows[::-1]

    def sense(self, device, point, value):
        self.devices[self.cell_of[device]].type(f"{device} {point} {value}")

    def acts(self, device, since=0):
        return [(line["t"], line["tuple"]) for line in self.lines if line["device"] == device and line["event"] == "act" and line["t"] >= since]

    def churn(self, bag, megabytes):
        """Ordinary traffic that leaves the bag as it was, so that the log grows and snapshots are taken."""
        for _ in range(int(megabytes * 10)):
            self.commit("\n".join(f'put {bag} ("{os.urandom(2000).hex()}")' for _ in range(12)))
            self.commit("\n".join([f"get {bag} (_)"] * 12))


class Sites(Cluster):
    """Coordinators at several sites, with wires between the sites."""

    def __init__(self, files, places, **more):
        super().__init__(files, len(places), places=places, wired=lambda a, b: self.places.get(a, self.places[b]) != self.places[b], **more)
