"""Two of three coordinators die, so the building has no leader. Its smoke detector then sees smoke. A subscriber follows the bridge.
With --control the third dies too.
"""

import json

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, Node, site
from rig.mqtt import BROKER, Client, start_broker

c = Cluster(site({"h/detector": ("h/gw", ["smoke,sensor,boolean,,,false"])}, "bag h/notes\n"))
start_broker()
bridge = Node(c, "bridge", ["mqtt", BROKER])
with c:
    subscriber = Client("subscriber", "rouse/#")
    bridge.start()

    def all_is_well():
        seen = dict(subscriber.seen)
        reading = json.loads(seen.get("rouse/readings/h/detector") or "{}")
        return (seen.get("rouse/status") == "online" and reading.get("health") == "ok" and reading["values"].get("smoke") is False
                and reading.get("observed") is not False)

    until("the detector's reading", all_is_well)
    for node in c.coordinators[0 if CONTROL else 1:]:
        node.kill()
    c.sense("h/detector", "smoke", "true")
    good = within(30, lambda: not all_is_well())
    last = dict(subscriber.seen)
verdict(good, "the status is stale, or the reading is marked as not current",
        f"rouse/status is {last['rouse/status']}, and rouse/readings/h/detector is {last['rouse/readings/h/detector']}; "
        f"the alarms are {[alarm['kind'] for alarm in json.loads(last['rouse/alarms'])['alarms']]}")
