"""The history and the audit have every commit that was answered before they were asked for, or say that they may not.

The leader is cut off, the other two commit, and then the old leader is asked. --control cuts nothing.
"""

import json
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

cut_off = lambda node: [wire.stall(node in ends) for ends, wire in c.wires.items()]

with Cluster(site({"b1/r/co2": ("b1/g", ["v,sensor,number,,,0"])}, "bag b1/s\n"), wired=lambda a, b: True) as c:
    bad = []
    for turn in range(4):
        c.txn('put b1/s ("a", 0)')
        old, key = c.leader("b1"), f"turn-{turn}"
        n = c.coordinators.index(old)
        cut_off(None if CONTROL else old.name)
        body = {"key": key, "lines": 'put b1/s ("a", 1)', "why": "work order"}
        until("a commit", lambda: c.call("POST", "/v1/transactions", body, node=(n + 1) % 3, timeout=0.3)[1].get("outcome") == "committed")
        for path in ("/v1/history", "/v1/audit"):
            code, page = c.call("GET", path, node=n, building="b1", limit=1000, timeout=2)
            if code == 200 and not page.get("missed") and not page.get("missing") and key not in json.dumps(page):
                bad.append(f"{path} lacks {key}")
        cut_off(None)
        time.sleep(2.5)
    verdict(not bad,
            "each answer has the commit that was confirmed before it was asked for, or is refused, or says that it is incomplete",
            f"{len(bad)} of 8 answers had status 200, claimed to be whole, and lacked it: {bad}")
