"""A smoke detector is removed from the site while 'rouse mqtt' is stopped. The bridge is then started again, and a new subscriber looks at
what the broker retains. With --control the bridge runs throughout.
"""

import json
import signal

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, retained, start_broker

DEVICES = "device,gateway,wake_period_s,on_demand\nh/co2,h/gw,2,yes\n"
POINTS = "device,point,role,type,min,max,initial\nh/co2,ppm,sensor,number,0,5000,450\n"


health = lambda: json.loads(retained().get("rouse/readings/h/detector") or "{}").get("health")
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": DEVICES + "h/detector,h/gw,2,yes\n",
    "points.csv": POINTS + "h/detector,smoke,sensor,boolean,,,false\n",
    "rules/a.rules": "bag h/notes\n",
})
bridge = lambda: lab.spawn("bridge", "mqtt", BROKER)
start_broker()
lab.start()
lab.devices("h/co2", "h/detector")
bridge()
until("the detector's reading", lambda: health() == "ok")
if not CONTROL:
    lab.kill("bridge", signal.SIGTERM)
lab.write({"devices.csv": DEVICES, "points.csv": POINTS})
lab.must("apply", "site")
if not CONTROL:
    bridge()
until("the bridge", lambda: retained().get("rouse/status") == "online")
good = within(25, lambda: health() != "ok")
last = retained()
verdict(good, "the removed detector is no longer shown as ok",
        f"rouse/status is {last['rouse/status']}, and rouse/readings/h/detector is {last.get('rouse/readings/h/detector')}")
