"""Coordinator-1 has lost one audit file, and after a power cut starts 12 s before the others. Then the other two get new disks, one at a time,
each when the status calls it safe. The audit must still be whole. --control deletes nothing.
"""

import shutil
import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster
from rig.records import FILES, audit, is_wrong, tell, volumes, work, worst

with Cluster(FILES) as c:
    work(c)
    first, *others = c.coordinators
    safe = lambda: all(n["up"] and n["safe_to_restart"] for n in c.get("/v1/status")["coordinators"])
    for node in c.coordinators:
        node.kill()
    if not CONTROL:
        volumes(c, first, "audit")[0].unlink()
    first.start()
    until("the coordinator to start or stop", lambda: first.is_up.is_set() or first.process.poll() is not None)
    time.sleep(12)  # The fault itself: the others are slower to boot.
    if first.process.poll() is not None:
        verdict(True, "all 15 work orders, or a coordinator that stops", "the coordinator stopped")
    c.start(others)
    for node in others:
        until("a safe restart", safe, 120)
        node.kill(signal.SIGTERM)
        shutil.rmtree(c.folder / node.name)
        c.start([node])
        until("its copy of the audit", lambda: safe() and volumes(c, node, "audit"), 120)
    answer = worst(c, audit, 5)
    last = (time.sleep(15), audit(c))[1]
    verdict(not is_wrong(last),
            "all 15 work orders",
            tell("the audit", last))
