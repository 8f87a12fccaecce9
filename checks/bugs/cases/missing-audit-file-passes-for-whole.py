"""A coordinator that has lost an audit file stops, fetches it from the others, or says that its answers are incomplete.

After a power cut one of three coordinators lacks one audit file. It comes up 12 s before the others. --control deletes nothing.
"""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster
from rig.records import FILES, audit, is_wrong, tell, volumes, work, worst

with Cluster(FILES) as c:
    work(c)
    first = c.leader("b")
    for node in c.coordinators:
        node.kill()
    if not CONTROL:
        volumes(c, first, "audit")[0].unlink()
    first.start()
    until("the coordinator to start or stop", lambda: first.is_up.is_set() or first.process.poll() is not None)
    time.sleep(12)
    expected = "the coordinator stops, or the audit has all 15 work orders, or says that it is incomplete"
    if first.process.poll() is not None:
        verdict(not CONTROL, expected, "the coordinator stopped")
    c.start([node for node in c.coordinators if node is not first])
    answer = worst(c, audit, 35)
    verdict(not is_wrong(answer), expected, tell("the audit", answer))
