"""A `safety` request on a new connection commits while thousands of unfinished requests arrive, stay and are dropped.

They stop within long headers, which together are larger than the heap. --whole ends their headers, and --control sends none.
"""

import contextlib
import resource
import socket
import threading
import time

from rig.case import CONTROL, keep_warm_up, variant, verdict
from rig.cluster import Cluster, site

keep_warm_up()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
COUNT = 0 if CONTROL else min(17_500, resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 500)
HEAD = "GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\nPadding: " + "x" * 30_000 + ("\r\n\r\n" if variant("whole") else "")


def flood():
    with contextlib.ExitStack() as connections:
        for _ in range(COUNT):
            with contextlib.suppress(OSError):
                connections.enter_context(socket.create_connection(("127.0.0.1", c.apis[0]))).send(HEAD.encode())
        time.sleep(1)


def wait_s():
    began = time.time()
    outcome = c.txn("put a/news (1)", priority="safety", patience=0).get("outcome")
    return time.time() - began if outcome == "committed" else float("inf")


with Cluster(site({"a/fan": ("a/gw", ["v,actuator,number,,,0"])}, "bag a/news\n"), coordinators=1) as c:
    c.commit("put a/news (0)")
    waits, flooding = [], threading.Thread(target=flood)
    flooding.start()
    while flooding.is_alive():
        waits.append(wait_s())
        time.sleep(0.1)
    waits.append(wait_s())
    verdict(max(waits) < float("inf"), "each commits", f"the slowest of {len(waits)} took {max(waits):.1f} s")
