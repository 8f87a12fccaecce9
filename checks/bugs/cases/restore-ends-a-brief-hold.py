"""A fan is held off for a minute at the priority safety, and a backup is restored. A resume without --yes must not start the fan early.
With --control the hold is of 61 s."""

import time

from rig.case import CONTROL, need, staged, until, verdict, within
from rig.cluster import Cluster, site

with Cluster(site({"h/fan": ("h/gw", ["speed,actuator,number,,,80"])}, "bag h/notes\n"), coordinators=1) as c:
    c.rouse("backup", "saved")
    began = time.time()
    speeds = lambda: [act for _, act in c.acts("h/fan", began)]
    c.commit(f'hold h/fan ("speed", 0) for {61 if CONTROL else 60}s', priority="safety", deadline_ms=20000)
    until("the stop", speeds)
    said = c.rouse("restore", "saved", "--yes")
    code, refusal = c.rouse("resume", "h", check=False)
    need(code == 0 or "held" in refusal, refusal)
    runs = within(3 if code else 30, lambda: "80" in speeds()[-1])
    staged(time.time() - began < 58, "the hold's time was over")
    verdict(not runs, "the fan stays off", f"it did {speeds()}. {said}")
