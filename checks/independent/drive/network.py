"""The links between nodes. Each node has a cluster file of its own, which leads it to the coordinators through relays."""

import contextlib
import json
import random
import socket
import subprocess
import sys
import threading
from pathlib import Path

from .node import Stuck

RELAY = Path(__file__).with_name("relay.py")
PORTS = range(12000, 32000)
EPHEMERAL_RANGE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_claims = []


class Network:
    def __init__(self, coordinators, gateways, ports):
        """`ports` is an iterator of free ones."""
        self._own = {name: next(ports) for name in coordinators}
        self._links = {(a, b): next(ports) for a in coordinators + gateways for b in coordinators if a != b}
        self._relays, self._cuts, self._delay_s = {}, [], 0
        self._lock = threading.Lock()

    def table(self, node):
        rows = [f"{name},127.0.0.1:{self._links.get((node, name), port)}\n" for name, port in self._own.items()]
        return "coordinator,address\n" + "".join(rows)

    def port(self, caller, coordinator):
        return self._links.get((caller, coordinator), self._own[coordinator])

    def start(self):
        for name, own in self._own.items():
            ports = [port for (_, callee), port in self._links.items() if callee == name]
            self._relays[name] = subprocess.Popen(
                [sys.executable, "-I", RELAY, *map(str, [own, *ports])],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True,
            )
        self._tell_relays()

    @contextlib.contextmanager
    def cut(self, pairs):
        """Meanwhile nothing passes from the first node of each pair to the second."""
        self._cuts.append(pairs)
        self._tell_relays()
        try:
            yield
        finally:
            self._cuts.remove(pairs)
            self._tell_relays()

    @contextlib.contextmanager
    def delay(self, one_way_s):
        """Meanwhile bytes take this long from one coordinator to another."""
        self._delay_s = one_way_s
        self._tell_relays()
        try:
            yield
        finally:
            self._delay_s = 0
            self._tell_relays()

    def _tell_relays(self):
        with self._lock:
            pairs = {pair for cut in list(self._cuts) for pair in cut}
            held = [(port, "in") for link, port in self._links.items() if link in pairs]
            held += [(port, "out") for link, port in self._links.items() if link[::-1] in pairs]
            delays = [(port, self._delay_s) for (caller, _), port in self._links.items() if caller in self._own]
            for name, relay in self._relays.items():
                print(json.dumps({"held": held, "delays": delays}), file=relay.stdin, flush=True)
                if not relay.stdout.readline():
                    raise Stuck(f"the relay of {name} has died")

    def close(self):
        with self._lock:
            while self._relays:
                _, relay = self._relays.popitem()
                relay.kill()
                relay.communicate()


def free_ports(candidates=PORTS):
    """Ports outside the ephemeral range, which no outgoing connection takes while their node is dead.

    Each stays claimed until this process ends, so that another run on the machine does not take it meanwhile.
    """
    low, high = map(int, EPHEMERAL_RANGE.read_text().split())
    candidates = [port for port in candidates if not low <= port <= high] or candidates
    for port in random.SystemRandom().sample(candidates, len(candidates)):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0rouse-check-port-{port}")
            with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
        except OSError:
            claim.close()
            continue
        _claims.append(claim)
        yield port
    raise Stuck("found too few free ports")
