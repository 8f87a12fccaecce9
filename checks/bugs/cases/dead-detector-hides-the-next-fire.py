"""A detector sees smoke, a `safety` rule fires, and the detector dies. At once a second detector sees smoke. Nobody can tell whether that
is a new fire, so the rule must fire again and say so. With --control the second detector trips 2 s later.
"""

import time

from rig.case import CONTROL, staged, until, verdict, within
from rig.cluster import Cluster

cluster = Cluster({
    "gateways.csv": "gateway\nh/gw1\nh/gw2\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/det-1,h/gw1,1,yes\nh/det-2,h/gw2,1,yes\nh/damper,h/gw2,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/det-1,smoke,sensor,number,0\nh/det-2,smoke,sensor,number,0\nh/damper,shut,actuator,number,0\n",
    "rules/a.rules": 'rule smoke\n  priority safety\nwhen\n  rd any h/det-* ("smoke", 1)\ndo\n  put h/damper ("shut", 1)\nend\n',
})
commits = lambda: [row for row in cluster.history("h") if row.get("rule") == "smoke" and row["outcome"] == "committed"]
with cluster:
    cluster.commit('rd h/det-1 ("smoke", 0)\nrd h/det-2 ("smoke", 0)')
    cluster.sense("h/det-1", "smoke", 1)
    until("the damper to shut", lambda: cluster.acts("h/damper"))
    shut = time.monotonic()
    cluster.devices["h/gw1"].kill()
    if CONTROL:
        time.sleep(2)
    cluster.sense("h/det-2", "smoke", 1)
    staged(CONTROL or time.monotonic() - shut < 0.5, "the second detector trips within a second of the first")
    within(20, lambda: len(commits()) > 1)
    doubts = [row.get("unheard") for row in commits()[1:] if row.get("may_be_repeat")]
    verdict(doubts == [["h/det-1"]], "a second commit names the dead detector", f"{len(commits())} commits; unheard {doubts}")
