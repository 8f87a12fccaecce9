"""A fan is held off for a minute at the priority safety. A pause and a resume without --yes must not start it early. With --control the hold is of 61 s."""

import time

from rig.case import CONTROL, need, staged, until, verdict, within
from rig.cluster import Cluster, site

with Cluster(site({"h/fan": ("h/gw", ["speed,actuator,number,,,80", "led,actuator,number,,,0"])}, "bag h/notes\n"), coordinators=1) as c:
    speeds = lambda: [act for _, act in c.acts("h/fan", began) if "speed" in act]
    began = time.time()
    c.commit(f'hold h/fan ("speed", 0) for {61 if CONTROL else 60}s', priority="safety")
    until("the stop", speeds)
    c.rouse("pause", "h", "--why", "a drill")
    code, said = c.rouse("resume", "h", check=False)
    need(code == 0 or "held" in said, said)
    if code == 0:
        until("the join", lambda: c.txn('put h/fan ("led", 1)').get("outcome") == "committed")
    runs = within(3, lambda: "80" in speeds()[-1])
    seconds = time.time() - began
    staged(seconds < 58, "the hold's time was over")
    verdict(not runs, "the fan stays off", f"within {seconds:.0f} s it did {speeds()}. {said}" + c.rouse("alarms", check=False)[1])
