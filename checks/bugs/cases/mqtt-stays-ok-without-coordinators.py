"""The only coordinator is killed, and later returns. A subscriber looks at what the bridge keeps of a smoke detector once its status is
`stale`. With --control the building is paused in place of that."""

import json

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, retained, start_broker

health = lambda: json.loads(retained().get("rouse/readings/h/detector") or "{}").get("health")
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/detector,h/gw,2,yes\n",
    "points.csv": "device,point,role,type,initial\nh/detector,smoke,sensor,boolean,false\n",
})
start_broker()
lab.start()
lab.devices("h/detector")
lab.spawn("bridge", "mqtt", BROKER)
until("the detector's reading", lambda: health() == "ok")
if CONTROL:
    lab.must("pause", "h", "--why", "maintenance")
else:
    lab.kill("c1")
    until("the bridge to notice", lambda: retained().get("rouse/status") == "stale")
marked = within(15, lambda: health() == "unknown")
if not CONTROL:
    lab.coordinator(1)
    until("the reading to be current again", lambda: health() == "ok")
verdict(marked, "the detector's health is unknown", "it is unknown" if marked else "it stays ok")
