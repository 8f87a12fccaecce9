"""A building's leader has a clock 30 days ahead. `restore` is sent to another coordinator, whose clock is right. It must be refused, or at
least not take its epoch from the wrong clock. With --control it is sent to the leader.
"""

import time

from rig.case import CONTROL, moment, until, verdict
from rig.cluster import Cluster, site

with Cluster(site({"h/co2": ("h/gw", ["v,sensor,number,,,0"])}, "bag h/notes\n"), clocks=True) as c:
    c.rouse("backup", "saved")
    leader = c.leader("h")
    c.set_clock(leader, 30 * 86400)
    until("the wrong clock", lambda: moment(c.txn("put h/notes (1)")["decided"]) > time.time() + 86400)
    at = c.coordinators.index(leader) - (not CONTROL)
    code, said = c.rouse("restore", "saved", "--yes", f"--server=http://127.0.0.1:{c.apis[at]}", check=False)
    paused = c.call("POST", "/v1/compare", {"building": "h"})[1]["paused"]
    days = max([(one["epoch"] + 1577836800 - time.time()) / 86400 for one in paused] + [0])
    verdict(days <= 1, "a refusal, or an epoch of today", f"exit code {code}, and an epoch {days:.0f} days ahead: {said}")
