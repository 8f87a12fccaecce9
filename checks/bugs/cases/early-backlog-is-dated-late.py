"""A fridge is too warm for 20 s while its gateway and its bridge's line are down. A limit alarm has a delay of 10 s. The gateway starts
again, and the bridge then delivers its queued reports. With --control the gateway stays up."""

import time
from datetime import datetime, timezone

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, Client, start_broker, subscriptions

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nh/fridge,h/gw,,,probes/fridge,time,3600\n",
    "points.csv": "device,point,role,type,mqtt_field\nh/fridge,celsius,sensor,number,temperature\n",
    "alarms.csv": "alarm,for,point,above,delay,text\nwarm,h/fridge,celsius,8,10s,vaccines are at risk\n"})
start_broker()
bridge = Client("bridge")
report = lambda celsius: {"temperature": celsius, "time": datetime.now(timezone.utc).isoformat()}
lab.start("--mqtt-broker", BROKER)
until("the probe", lambda: bridge.publish("probes/fridge", report(4)) or time.sleep(0.5) or lab.device("h/fridge") == ("ok", {"celsius": 4}))
if not CONTROL:
    lab.kill("gateway")
queued = []
for celsius, seconds in (4, 1), (12, 10), (13, 10), (5, 0):
    queued.append(report(celsius))
    time.sleep(seconds)
if not CONTROL:
    before = subscriptions("probes/fridge")
    lab.gateway()
    until("the gateway", lambda: subscriptions("probes/fridge") > before and lab.device("h/fridge")[0] == "silent")
for message in queued:
    bridge.publish("probes/fridge", message)
until("the last report", lambda: lab.device("h/fridge") == ("ok", {"celsius": 5}))
verdict(within(15, lambda: lab.alarms("vaccines")), "the alarm is raised", lab.run("alarms", quiet=True))
