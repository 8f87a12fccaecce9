"""The wing's devices. Their processes append to one file, which orders all that they do."""

import json
import shutil
import signal
import threading
import time

from drive.node import wait_until
from drive.watchers import pair_in

from .site import FAILING, GATEWAY

JOIN_PATIENCE_S = 120


class Hardware:
    def __init__(self, cluster, folder, radio_port, record):
        self._cluster, self._folder, self._record = cluster, folder, record

        def devices(name, *which):
            return cluster.node(
                name, "devices", folder / "site", f"--credentials={cluster.credentials}", f"--data={folder / name}",
                f"--radio=127.0.0.1:{radio_port}", *which, "--show", "--json",
            )

        self._cell = devices("wing-cell", f"--cell={GATEWAY}", f"--elsewhere={','.join(FAILING)}")
        self._apart = {name: devices(f"wing-{name.rpartition('/')[2]}", f"--device={name}") for name in FAILING}
        self.nodes = [self._cell, *self._apart.values()]
        for node in self._apart.values():
            node.output = self._cell.output
        self._read_to = self._drained_from = 0
        self._lock = threading.Lock()

    def start(self, have_joined):
        """The others start once the cell's own devices have joined. They may be killed before they have."""
        self._cluster.start([self._cell])
        wait_until("the wing's devices to join", have_joined, JOIN_PATIENCE_S)
        self._cluster.start(list(self._apart.values()))

    def sense(self, device, point, value):
        self._cell.type_line(f"{device} {point} {value}")

    def kill(self, device, is_wiped):
        node = self._apart[device]
        node.send(signal.SIGKILL)
        node.reap()
        if is_wiped:
            shutil.rmtree(self._folder / node.name, ignore_errors=True)
        self.drain()
        self._record.note("killed", device=device, is_wiped=is_wiped)

    def revive(self, device):
        self._record.note("revived", device=device)
        self._cluster.start([self._apart[device]])

    def drain(self):
        """Records every line printed so far. Each was printed after its `since` and before its `t`."""
        with self._lock, open(self._cell.output, "rb") as file:
            since, self._drained_from = self._drained_from, time.time()
            file.seek(self._read_to)
            text, newline, _ = file.read().rpartition(b"\n")
            self._read_to += len(text + newline)
            for line in map(json.loads, text.splitlines()):
                if "event" in line:
                    self._record.note("device", since=since, device=line["device"], event=line["event"], tuple=pair_in(line["tuple"]))

    def follow(self, stop):
        while not stop.wait(0.02):
            self.drain()
