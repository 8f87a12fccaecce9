"""A coordinator whose newest audit file has one wrong bit stops, or says that the audit is incomplete.

The building has one replica. --control leaves the files alone.
"""

import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster
from rig.records import FILES, audit, flip, is_wrong, tell, volumes, work, worst

with Cluster(FILES, coordinators=1) as c:
    (node,) = c.coordinators
    c.churn("b/traffic", 2)
    before = len(volumes(c, node, "audit"))
    work(c, 0)
    while len(volumes(c, node, "audit")) == before:
        c.churn("b/traffic", 0.1)
        time.sleep(0.1)
    time.sleep(2)
    node.kill(signal.SIGTERM)
    if not CONTROL:
        flip(volumes(c, node, "audit")[-1], 12)
    node.start()
    until("the coordinator to start or stop", lambda: node.is_up.is_set() or node.process.poll() is not None)
    time.sleep(5)
    expected = "the coordinator stops, or the audit has all 15 records, or says that it is incomplete"
    if node.process.poll() is not None:
        verdict(not CONTROL, expected, "the coordinator stopped")
    answer = worst(c, audit, 3)
    verdict(not is_wrong(answer), expected, tell("the audit", answer))
