"""An unknown badge is shown, and a safety put locks the door, which is in another building. The coordinator restarts.
A known badge is newer than the put, so it must open the door. With --control no unknown badge is shown."""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

RULES = """bag h/allowed
rule enter; when; get h/reader ("badge", ?id); rd h/allowed (?id); do; put g/door ("open", true); end
"""
DEVICES = {"h/reader": ("h/gw", ["badge,event,number,,,,600"]), "g/door": ("g/gw", ["open,actuator,boolean,,,false"])}

with Cluster(site(DEVICES, RULES), coordinators=1) as c:
    c.commit("put h/allowed (7)")
    if not CONTROL:
        c.sense("h/reader", "badge", 1)
        until("the unknown badge", lambda: c.bag("h/reader"))
        # By then the rule has asked the door's building for its safety commands.
        time.sleep(3)
    c.commit('put g/door ("open", false)', priority="safety", deadline_ms=20000)
    c.coordinators[0].kill()
    c.start(c.coordinators)
    until("both buildings", lambda: c.txn('rd h/allowed (7); rd g/door ("open", false)').get("outcome") == "committed")
    time.sleep(3)
    c.sense("h/reader", "badge", 7)
    is_open = lambda: "true" in str(c.acts("g/door")[-1:])
    superseded = lambda: [row["detail"] for row in c.history("h") if row["reason"] == "superseded"]
    until("the rule's result", lambda: is_open() or superseded())
    verdict(is_open(), "the door opens", superseded() or "it opened")
