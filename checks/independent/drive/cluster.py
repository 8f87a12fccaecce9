"""A cluster on loopback, made and started only with the documented commands."""

import functools
import json
import os
import subprocess
import time
from pathlib import Path
from urllib.parse import quote

from wing import site as wing_site

from .api import SILENCE_S, Api
from .network import Network, free_ports
from .node import Node, Stuck, wait_until

ROUSE = str(Path(__file__).resolve().parents[3] / "rouse")
SMALL_JVM = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmx768m"
QUIET_JVM = "-Xlog:disable -Xlog:all=warning:stderr"  # Its warnings would fall among the devices' lines.
LARGE_JVMS = {
    "coordinator": "-XX:ActiveProcessorCount=4 -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms3g -Xmx3g -Xmn768m",
    "gateway": "-XX:ActiveProcessorCount=2 -XX:+UseTransparentHugePages -Xms1g -Xmx1g -Xmn256m",
    "devices": "-XX:ActiveProcessorCount=2 -XX:+UseSerialGC -XX:+UseTransparentHugePages -Xms2g -Xmx2g -Xmn512m",
}
GREETINGS = {"coordinator": "serves", "gateway": "running", "devices": '"devices"'}
CELLS_A_PROCESS = 50
START_PATIENCE_S = 90


class Cluster:
    def __init__(self, campus, size, folder, record, program, gateways_a_process, ports, clocks):
        self._campus, self._folder, self._record, self._program = campus, folder, record, program
        self.credentials = folder / "credentials"
        self.token, self.clocks = None, clocks
        self.guards_holds = self.latches = False
        (folder / "logs").mkdir()
        self._processes = max(2, len(campus.gateways) // CELLS_A_PROCESS)
        self._gateway_processes = max(2, len(campus.gateways) // gateways_a_process)
        ports = free_ports(ports)
        self._api_ports, self._radio_ports = ([next(ports) for _ in range(count)] for count in (size, self._processes))
        self._wing_radio_port = next(ports)
        gateways = [f"gateways-{n + 1}" for n in range(self._gateway_processes)] + ["annex-gateway"] * bool(campus.annex)
        self.network = Network([f"coordinator-{n + 1}" for n in range(size)], gateways, ports)
        self.coordinators = [self._coordinator(n, size) for n in range(size)]
        self.gateways = [self._gateway(n) for n in range(self._gateway_processes)]
        self.racks = [self._rack(n) for n in range(self._processes)]
        self.nodes = self.coordinators + self.gateways + self.racks
        self.nodes += campus.annex.place(self, folder, ports) if campus.annex else []
        self.nodes += campus.wing.place(self, folder, self._wing_radio_port) if campus.wing else []

    def node(self, name, *arguments):
        options = LARGE_JVMS[arguments[0]] if len(self._campus.gateways) > CELLS_A_PROCESS else SMALL_JVM
        environment = {"ROUSE_JAVA_OPTS": f"{options} {QUIET_JVM}", "ROUSE_STOP_ON_ERROR": "1", **os.environ}
        if self.clocks and arguments[0] != "devices":
            environment |= self.clocks.environment(name)
        return Node(name, self._program, list(map(str, arguments)), environment, self._folder / "logs", self._record)

    def _table(self, name):
        path = self._folder / f"{name}.csv"
        path.write_text(self.network.table(name))
        return f"--cluster={path}"

    def _coordinator(self, n, size):
        name = f"coordinator-{n + 1}"
        return self.node(
            name, "coordinator", f"--credentials={self.credentials / name}", f"--data={self._folder / name}",
            self._table(name), f"--replicas={size}", f"--api=127.0.0.1:{self._api_ports[n]}",
        )

    def _gateway(self, n):
        names = self._campus.gateways
        own = range(n, len(names), self._gateway_processes)
        wing = [wing_site.GATEWAY] * bool(self._campus.wing)  # The first process has its gateway, and the second its backup.
        return self.gateway(
            f"gateways-{n + 1}", [names[c] for c in own] + wing * (n == 0),
            *(f"--radio={name}=127.0.0.1:{self._wing_radio_port}" for name in wing * (n < 2)),
            *(f"--radio={names[c]}=127.0.0.1:{self._radio_ports[self.rack_of(c)]}"
              for c in sorted({*own, *(c ^ 1 for c in own)})),
        )

    def gateway(self, name, gateways, *radios):
        folders = (f"--credentials={self.credentials / 'gateways' / quote(gateway, safe='')}" for gateway in gateways)
        data = [] if self.is_on_first_release() else [self._data_of(name)]  # Its gateways kept nothing on disk.
        return self.node(name, "gateway", self._table(name), *data, *folders, *radios)

    def _data_of(self, name):
        return f"--data={self._folder / name}"

    def _rack(self, n):
        cells = ",".join(self._campus.gateways[c] for c in self.cells_of(n))
        return self.node(
            f"devices-{n + 1}", "devices", self._folder / "site", f"--credentials={self.credentials}",
            f"--data={self._folder / f'flash-{n + 1}'}", f"--radio=127.0.0.1:{self._radio_ports[n]}",
            f"--cell={cells}", "--show", "--json",
        )

    def rack_of(self, cell):
        """The number of the device process that runs a cell."""
        return cell // 2 % self._processes

    def cells_of(self, rack):
        return [c for c in range(len(self._campus.gateways)) if self.rack_of(c) == rack]

    def disk_of(self, coordinator):
        return self._folder / coordinator.name

    def api(self, silence_s=SILENCE_S, token=None):
        return Api(self._api_ports, token or self.token, silence_s)

    def found(self):
        release_of(ROUSE)  # It builds now, not in an upgrade.
        site = self._folder / "site"
        (site / "rules").mkdir(parents=True)
        for name, text in self._campus.files(edition=0).items():
            (site / name).write_text(text)
        self.network.start()
        self._run("init", self.credentials, f"--site={site}", f"--coordinators={len(self.coordinators)}")
        self.start(self.coordinators + self.gateways)
        self._ask("apply", site)
        self.token = self._ask("token", "create", "check", "--role=admin", "--safety", "--json")["secret"]
        self.start(self.racks)
        if self._campus.wing:
            self._campus.wing.start()
        self.wait_for("every device to join", lambda building: building["joined"] == building["devices"], 300)
        if self._campus.annex:
            self._campus.annex.start()

    def can_upgrade_in_turn(self):
        return release_of(self._program) not in ("0.1.0", "0.2.0")

    def is_on_first_release(self):
        """Whether it runs 0.1.0, which knew no owners of holds, and cannot be upgraded one node at a time."""
        return release_of(self._program) == "0.1.0"

    def install_this_release(self, nodes):
        """Each of them runs it from its next start."""
        self._program = ROUSE
        for node in nodes:
            node.program = ROUSE
            if self._data_of(node.name) not in node.arguments and node.arguments[0] == "gateway":
                node.arguments.append(self._data_of(node.name))

    def apply_site_again(self):
        self._run("check", self._folder / "site")
        self._ask("plan", self._folder / "site")
        self._ask("apply", self._folder / "site")

    def member(self, *arguments):
        self._ask("member", *arguments)

    def submit(self, *arguments):
        """Through the command line, which tries the coordinators in their order."""
        return self._ask("txn", *arguments, "--json")

    def change_secret(self, gateway):
        self._run("init", self.credentials, f"--site={self._folder / 'site'}", f"--new-secret={gateway}")

    def _ask(self, *arguments):
        servers = ",".join(f"http://127.0.0.1:{port}" for port in self._api_ports)
        return self._run(*arguments, f"--credentials={self.credentials}", f"--server={servers}", "--patience=60")

    def _run(self, *arguments):
        done = subprocess.run([self._program, *map(str, arguments)], capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise Stuck(f"rouse {arguments[0]} exited with {done.returncode}: {done.stderr}")
        return "--json" in arguments and json.loads(done.stdout)

    def start(self, nodes):
        for node in nodes:
            node.start()
        self.await_start(nodes)

    def await_start(self, nodes):
        for node in nodes:
            greeting = GREETINGS[node.arguments[0]]
            wait_until(f"{node.name} to start", lambda: node.has_printed(greeting), START_PATIENCE_S)
            node.is_serving, node.serving_since = True, time.time()

    def status(self):
        """Some coordinator's view of the cluster, or None."""
        with self.api() as api:
            for n, node in enumerate(self.coordinators):
                if node.is_serving:
                    code, body = api.call(n, "GET", "/v1/status")
                    if code == 200:
                        self._note_guards(body)
                        return body
        return None

    def _note_guards(self, status):
        """Transactions wait for holds, and may say `under holds`, from cluster version 4. From 6 they may say `resets`."""
        if not self.guards_holds and status.get("cluster_version", 0) >= 4:
            self.guards_holds = True
            self._record.note("hold-guard")
        if not self.latches and status.get("cluster_version", 0) >= 6:
            self.latches = True
            self._record.note("latch-guard")

    def is_safe_to_restart(self, coordinator):
        rows = (self.status() or {}).get("coordinators", [])
        return any(row["name"] == coordinator.name and row["safe_to_restart"] for row in rows)

    def note_spare(self):
        status = self.status()
        if not status:
            raise Stuck("no coordinator gave its status")
        self._record.note(
            "spare", coordinators=len(self.coordinators), failures_to_spare=status["failures_to_spare"],
            dead=[node.name for node in self.coordinators if not node.is_serving],
            safe=[row["name"] for row in status["coordinators"] if row["up"] and row["safe_to_restart"]],
        )

    def note_version(self):
        status = self.status()
        if not status:
            raise Stuck("no coordinator gave its status")
        old = [node.name for node in self.coordinators if node.program != ROUSE]
        self._record.note("cluster version", version=status["cluster_version"], old=old)

    def wait_until_rejoined(self, coordinators):
        with self.api() as api:
            for node in coordinators:
                wait_until(f"{node.name} to rejoin", lambda: self._has_rejoined(api, node), 60)

    def _has_rejoined(self, api, node):
        sent = time.time()
        _, status = api.call(self.coordinators.index(node), "GET", "/v1/status")
        if status.get("rejoined"):
            node.serving_since = None  # What it later has to join, as members change, is no part of its start.
        elif node.serving_since:
            self._record.note("rejoining", node=node.name, serving_since=node.serving_since, sent=sent)
        return status.get("rejoined")

    def buildings(self):
        return self._campus.buildings + (self._campus.annex.buildings if self._campus.annex else []) + [wing_site.NAME] * bool(self._campus.wing)

    def wait_for(self, what, is_well, patience_s):
        """Waits until every building of the main load has a leader and passes the test."""

        def holds():
            buildings = [row for row in (self.status() or {}).get("buildings", []) if row["name"] in self._campus.buildings]
            return len(buildings) == len(self._campus.buildings) and all(b["leader"] and is_well(b) for b in buildings)

        wait_until(what, holds, patience_s)

    def close(self):
        for node in self.nodes:
            node.close()
        self.network.close()


@functools.cache
def release_of(program):
    return subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout.split()[-1]
