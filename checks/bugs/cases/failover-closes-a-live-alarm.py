"""A rule with `at most every` raises an alarm that shows its reading. Somebody acknowledges it, and the room gets hotter still.
Then the building's leader is killed. With --control it is not."""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, Node, site
from rig.webhook import Hook

RULE = 'rule hot; at most every 15m; when; rd b1/stat ("temp", ?t > 30); do; alarm "server room at", ?t; end\n'

with Cluster(site({"b1/stat": ("b1/g", ["temp,sensor,number,,,20"])}, RULE)) as c:
    alarms = lambda: [a for a in until("a leader", lambda: [b for b in c.buildings() if b.get("leader")])[0]["alarms"] if "server room" in a["text"]]
    hook = Hook()
    webhook = Node(c, "webhook", ["alarms", "--webhook", hook.url]).start()
    c.sense("b1/stat", "temp", 35)
    c.rouse("alarms", "--acknowledge", until("the post", lambda: hook.under("opened", "server room"))[0]["id"])
    c.sense("b1/stat", "temp", 40)
    until("the reading", lambda: c.bag("b1/stat") == [["temp", 40]])
    time.sleep(3)
    until("the alarm to be open still", alarms, 5)
    if not CONTROL:
        old = c.leader("b1")
        old.kill()
        until("a new leader", lambda: c.leader("b1") is not old)
    time.sleep(10)
    left, cleared = [a["text"] for a in alarms() if a["active"]], hook.under("cleared", "server room")
    print(c.rouse("audit", "hot", check=False)[1])
    verdict(left and not cleared,
            "the alarm stays open, since the room has been above 30 throughout",
            f"the sensor shows {c.bag('b1/stat')}; the open alarms are {left}; it was {'' if cleared else 'not '}posted under `cleared`")
