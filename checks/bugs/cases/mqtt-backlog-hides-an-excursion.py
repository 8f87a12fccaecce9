"""A fridge's probe reports over MQTT, with the time in each message. A limit alarm has a delay of 10 s. The fridge is too warm for 20 s
while the bridge's line is down, and the bridge then delivers its three queued reports. With --control it delivers them in time."""

import time
from datetime import datetime, timezone

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, Client, start_broker

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nh/fridge,h/gw,,,probes/fridge,time,3600\n",
    "points.csv": "device,point,role,type,mqtt_field\nh/fridge,celsius,sensor,number,temperature\n",
    "alarms.csv": "alarm,for,point,above,delay,text\nwarm,h/fridge,celsius,8,10s,vaccines are at risk\n",
    "rules/a.rules": "bag h/notes\n"})
start_broker()
bridge = Client("bridge")
report = lambda celsius: {"temperature": celsius, "time": datetime.now(timezone.utc).isoformat()}
lab.start("--mqtt-broker", BROKER)
until("the probe", lambda: bridge.publish("probes/fridge", report(4)) or time.sleep(0.5) or lab.device("h/fridge") == ("ok", {"celsius": 4}))
queued, since = [], time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
for celsius, seconds in (12, 10), (13, 10), (5, 0):
    queued.append(report(celsius))
    if CONTROL:
        bridge.publish("probes/fridge", queued.pop())
    time.sleep(seconds)
for message in queued:
    bridge.publish("probes/fridge", message)
until("the last report", lambda: lab.device("h/fridge") == ("ok", {"celsius": 5}))
alarms = within(15, lambda: lab.alarms("vaccines"))
values = [row["value"] for row in lab.call("GET", "/v1/trends?name=h/fridge.celsius&since=" + since)["series"][0]["rows"]]
verdict(alarms and {12, 13} <= set(values), "the alarm is raised, and the trend has the excursion", f"{len(alarms)} alarms, and the trend has {values}")
