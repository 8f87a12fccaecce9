"""One coordinator with 400 MiB of heap. A transaction of 4 KB reads tuples of 1 MB in all. 1,000 clients then send it again under its
key, as after lost answers, and are slow to read. The coordinator must stay up, and commit a `safety` transaction. In the variant
`fresh` each has a key of its own, and in `waiting` all also wait for a device that is frozen for a moment.
With --control they look the key up instead."""

import json
import resource
import signal
import socket
import time

from rig.case import CONTROL, keep_warm_up, variant, verdict, within
from rig.cluster import Cluster, site

keep_warm_up()
LINES = "rd h/notes (_)\n" * 250
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(site({"h/lamp": ("h/gw", ["level,actuator,number,,,0"])}, "bag h/notes\n"), coordinators=1) as c:
    node = c.coordinators[0]
    c.commit(f'put h/notes ("{"x" * 4000}")')
    c.commit(LINES, key="large")
    clients = [socket.socket() for _ in range(1000)]
    for client in clients:
        # Loopback would otherwise take a whole answer into its buffers, which no real network does.
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        client.connect(("127.0.0.1", c.apis[0]))
    devices = c.devices["h/gw"].process
    devices.send_signal(signal.SIGSTOP)
    for number, client in enumerate(clients):
        body = "" if CONTROL else json.dumps({"key": f"k{number}" if variant("fresh") or variant("waiting") else "large", "deadline_ms": 25000,
                                              "lines": LINES + 'rd h/lamp ("level", _)' * variant("waiting")})
        client.sendall(f"{'GET /v1/transactions?key=large' if CONTROL else 'POST /v1/transactions'} HTTP/1.1\r\nHost: here\r\n"
                       f"Authorization: Bearer {c.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    time.sleep(2.5)
    devices.send_signal(signal.SIGCONT)
    has_exited = within(25, lambda: node.process.poll() is not None)
    outcome = has_exited or c.txn('put h/lamp ("level", 1)', priority="safety", patience=20).get("outcome")
    verdict(outcome == "committed", "the coordinator stays up, and commits a safety transaction",
            f"it exited: {node.last_line}" if has_exited else f"the transaction's outcome is {outcome}")
