"""An event that never expires can be taken after a pause, and only once. With --control there is no pause."""

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

with Cluster(site({"h/bell": ("h/gw", ["press,event,number,,,,never", "led,actuator,number,,,0"])}, "bag h/notes\n"), coordinators=1) as c:
    c.sense("h/bell", "press", 7)
    until("the event", lambda: ["press", 7] in c.bag("h/bell"))
    if not CONTROL:
        c.rouse("pause", "h", "--why", "a drill")
        c.rouse("resume", "h")
    until("the join", lambda: c.txn('put h/bell ("led", 1)').get("outcome") == "committed")
    outcomes = [c.txn('get h/bell ("press", 7)').get("outcome") for _ in range(2)]
    verdict(outcomes == ["committed", "aborted"], "one get commits", f"two gets gave {outcomes}")
