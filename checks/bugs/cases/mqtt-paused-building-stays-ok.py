"""A building is paused, and its smoke detector then sees smoke. A new subscriber looks at what the bridge keeps on the broker.
With --control the building is not paused.
"""

import json

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, retained, start_broker


def all_is_well():
    seen = retained()
    reading = json.loads(seen.get("rouse/readings/h/detector") or "{}")
    return (seen.get("rouse/status") == "online" and reading.get("health") == "ok" and reading["values"].get("smoke") is False
            and reading.get("observed") is not False)


lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/detector,h/gw,2,yes\n",
    "points.csv": "device,point,role,type,initial\nh/detector,smoke,sensor,boolean,false\n",
})
start_broker()
lab.start()
lab.devices("h/detector")
lab.spawn("bridge", "mqtt", BROKER)
until("the detector's reading", all_is_well)
if not CONTROL:
    lab.must("pause", "h", "--why", "maintenance")
lab.sample("h/detector smoke true")
good = within(25, lambda: not all_is_well())
lab.run("points", "h")
last = retained()
verdict(good, "the broker has the smoke, or marks the reading as not current",
        f"rouse/status is {last['rouse/status']}, and rouse/readings/h/detector is {last.get('rouse/readings/h/detector')}")
