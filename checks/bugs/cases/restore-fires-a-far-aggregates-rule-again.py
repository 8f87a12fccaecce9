"""A rule in building k has fired for an aggregate of h's sensors, and a person has since stopped its fan. A backup is restored, and the
readings are as they were. The rule must not fire again. With --control the rule runs in h.
"""

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

home = "h" if CONTROL else "k"
sensor, output = ["temp,sensor,number,,,25"], ["speed,actuator,number,,,0"]
rules = f'''bag {home}/mode holds ("auto")
bag {home}/log
rule cool; when; rd {home}/mode ("auto"); let ?t = max of h/stat-* ("temp"); do; put {home}/fan ("speed", ?t); put {home}/log (?t); end
'''
devices = {"h/stat-1": ("h/gw", sensor), "h/stat-2": ("h/gw", sensor), "h/fan": ("h/gw", output), "k/fan": ("h/gw", output)}
with Cluster(site(devices, rules), coordinators=1) as c:
    log = lambda: c.bag(f"{home}/log")
    until("the firing", lambda: log() == [[25]])
    c.rouse("txn", "--wait", f'put {home}/fan ("speed", 0)')
    c.rouse("backup", "saved")
    c.rouse("restore", "saved", "--yes")
    c.rouse("resume", "--yes")
    until("every device to join", lambda: all(b["joined"] == b["devices"] for b in c.get("/v1/status")["buildings"]))
    within(10, lambda: len(log()) > 1)
    c.sense("h/stat-1", "temp", 26)
    until("a firing for the new reading", lambda: [26] in log())
    verdict(log() == [[25], [26]], "one firing for each value", f"firings for {log()}")
