"""A LoRaWAN leak sensor has reported that it is dry. It joins again, and its first frame says that it is wet. In the variant `same-time` a
Zigbee sensor's two frames get one last_seen instead. In `twice` it joins twice, and is wet the second time. In `set-back` the bridge's
clock is set back by ten minutes. With --control the stamp rises."""

import time
from datetime import datetime, timedelta, timezone

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab
from rig.mqtt import BROKER, Client, start_broker

IS_TIMED = variant("same-time") or variant("set-back")
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nh/leak,h/gw,,,sensors/leak,stamp,3600\n",
    "points.csv": "device,point,role,type,mqtt_field\nh/leak,wet,sensor,boolean,wet\n",
    "alarms.csv": "alarm,for,point,equals,text\nleak,h/leak,wet,true,water on the floor\n"})
start_broker()
bridge, frames = Client("bridge"), iter(range(500, 5000))
now = lambda: datetime.now(timezone.utc).isoformat()
stamp = lambda: now() if IS_TIMED else next(frames)
publish = lambda **fields: bridge.publish("sensors/leak", {"time": now(), **fields})
lab.start("--mqtt-broker", BROKER)
until("the sensor", lambda: publish(wet=False, stamp=stamp()) or time.sleep(0.5)
      or lab.device("h/leak") == ("ok", {"wet": False}))
last = 0 if variant("twice") else stamp()
publish(battery=90, stamp=last)
time.sleep(0.01)
if variant("set-back"):
    last = (datetime.now(timezone.utc) - timedelta(minutes=10)).isoformat()
publish(wet=True, stamp=stamp() if CONTROL else last if IS_TIMED else 0)
alarms = within(15, lambda: lab.alarms("water on the floor") or lab.alarms("no reading of wet"))
answer = lab.txn('rd h/leak ("wet", false)')
verdict(alarms and answer["outcome"] != "committed", "an alarm, and no commit on a dry floor", f"the alarms {alarms}, and {answer['outcome']}")
