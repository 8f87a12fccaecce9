"""A safety put comes while 64 presses wait that never expire. After its reset, the next press must be served. With --control there are 8."""

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

RULES = """bag h/gate
rule cook; when; get h/button ("pressed", ?n); do; rd h/gate (_); put h/gas ("flow", ?n); end
"""
DEVICES = {"h/button": ("h/gw", ["pressed,event,number,,,,never"]), "h/gas": ("h/gw", ["flow,actuator,number,,,0"])}

with Cluster(site(DEVICES, RULES), coordinators=1) as c:
    for count in range(8, 9 if CONTROL else 65, 8):
        for _ in range(8):
            c.sense("h/button", "pressed", 1)
        until("the presses", lambda count=count: len(c.bag("h/button")) == count)
    shut = c.commit('put h/gas ("flow", 0)', priority="safety")["txn"]
    c.commit("put h/gate (1)")
    until("the rule to meet the latch", lambda: any(row.get("latched_by") == [shut] for row in c.history("h")))
    c.commit(f'resets {shut}; put h/gas ("flow", 5)')
    until("the presses to be taken", lambda: not c.bag("h/button"))
    c.sense("h/button", "pressed", 99)
    is_served = lambda: any(text.endswith(" 99)") for _, text in c.acts("h/gas"))
    within(30, lambda: is_served() or "overflow" in str(c.buildings()))
    verdict(is_served(), "the new press sets the gas to 99", f"the gas did {c.acts('h/gas')}")
