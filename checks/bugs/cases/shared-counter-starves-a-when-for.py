"""A safety rule stops a fan after 5 s of smoke, and counts that in a counter which a client raises all the time.
Each count must not start the 5 s afresh. --control leaves the counter alone."""

import time

from rig.case import CONTROL, verdict, within
from rig.cluster import Cluster, site

RULES = """bag h/count holds (0)
rule smoke
  priority safety
when for 5s
  rd h/smoke ("alarm", 1)
  get h/count (?n)
do
  put h/fan ("speed", 0)
  put h/count (?n + 1)
end
"""
DEVICES = {"h/smoke": ("h/gw", ["alarm,sensor,number,,,0"]), "h/fan": ("h/gw", ["speed,actuator,number,,,80"])}

with Cluster(site(DEVICES, RULES), coordinators=1) as c:
    def count_and_look():
        if not CONTROL:
            c.txn("get h/count (?n); put h/count (?n + 1)")
        time.sleep(0.5)
        return c.acts("h/fan")

    c.sense("h/smoke", "alarm", 1)
    stopped = within(45, count_and_look)
    verdict(stopped, "the fan stops while the counting goes on", f"the fan did {stopped}, and the counter is {c.bag('h/count')}")
