"""An event that never expires can be taken after a pause, and only once. With --control there is no pause.

With --in-the-pause it occurs during the pause. With --expiring it has an hour to live, and is dropped, with an alarm.
"""

import time

from rig.case import CONTROL, until, variant, verdict, within
from rig.cluster import Cluster, site

points = ["press,event,number,,,," + ("3600" if variant("expiring") else "never"), "led,actuator,number,,,0"]
with Cluster(site({"h/bell": ("h/gw", points)}, "bag h/notes\n"), coordinators=1) as c:
    is_waiting = lambda: ["press", 7] in c.bag("h/bell")
    if CONTROL or not variant("in-the-pause"):
        c.sense("h/bell", "press", 7)
        until("the event", is_waiting)
    if not CONTROL:
        c.rouse("pause", "h", "--why", "a drill")
        if variant("in-the-pause"):
            c.sense("h/bell", "press", 7)
            time.sleep(5)
        said = c.rouse("resume", "h", check=False)[1]
        if not variant("expiring"):
            if "waiting" not in said or "--yes" not in said:
                verdict(False, "resume lists the event, and asks for --yes", said)
            c.rouse("resume", "h", "--yes")
    until("the join", lambda: c.txn('put h/bell ("led", 1)').get("outcome") == "committed")
    within(5, is_waiting)
    outcomes = [c.txn('get h/bell ("press", 7)').get("outcome") for _ in range(2)]
    alarms = c.rouse("alarms", check=False)[1]
    is_told = any("overflow" in line and "h/bell" in line for line in alarms.splitlines())
    if not CONTROL and variant("expiring"):
        verdict(outcomes == ["aborted", "aborted"] and is_told, "an alarm names the device", f"two gets gave {outcomes}. {alarms}")
    verdict(outcomes == ["committed", "aborted"] and not is_told, "one get commits, with no alarm", f"two gets gave {outcomes}. {alarms}")
