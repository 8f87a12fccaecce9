"""One coordinator with 400 MiB of heap. 250 clients with a viewer's token open the stream of outcomes, and never read it. Others commit
300 transactions whose answers take 200 KB, or as many as 40 s allow. The coordinator must stay up, and commit a `safety` transaction
90 s later. --control opens no streams."""

import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig.case import CONTROL, keep_warm_up, verdict, within
from rig.cluster import Cluster, site

keep_warm_up()
with Cluster(site({"h/lamp": ("h/gw", ["level,actuator,number,,,0"])}, "bag h/notes\n"), coordinators=1) as c:
    node, streams = c.coordinators[0], []
    viewer = json.loads(c.rouse("token", "create", "wall", "--role=viewer", "--json"))["secret"]
    for _ in range(0 if CONTROL else 250):
        streams.append(socket.create_connection(("127.0.0.1", c.apis[0])))
        streams[-1].sendall(f"GET /v1/outcomes HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer {viewer}\r\n\r\n".encode())

    limit = time.time() + 40

    def commit(number):
        if time.time() > limit:
            return False
        lines = "".join(f'put h/notes ("{os.urandom(2000).hex()}"); get h/notes (_)\n' for _ in range(25))
        return c.call("POST", "/v1/transactions", {"key": f"k{number}", "lines": lines})[1].get("outcome") == "committed"

    with ThreadPoolExecutor(8) as pool:
        commits = sum(pool.map(commit, range(300)))
    assert commits, "nothing committed"
    has_exited = within(90, lambda: node.process.poll() is not None)
    outcome = has_exited or c.txn('put h/lamp ("level", 1)', priority="safety").get("outcome")
    verdict(outcome == "committed", "the coordinator stays up, and commits a safety transaction",
            f"after {commits} large commits, " + (f"it exited: {node.last_line}" if has_exited else f"the transaction {outcome}"))
