"""An MQTT meter reports more changes than its gateway may pass on: 100 fields, fifty times a second. Then it reports a leak, for which a
`safety` rule must stop a pump. With --control its other fields stand still."""

import itertools
import threading
import time
from datetime import datetime, timezone

from rig.case import CONTROL, keep_warm_up, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment
from rig.mqtt import BROKER, Client, start_broker

keep_warm_up()
pump, SPEED, FIELDS = Equipment(), (1, "holding", 0), [f"p{number}" for number in range(100)]
meter = {"leak": False, "restless": False}
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s,modbus_host\n"
                   f"h/meter,h/gw,,,meter,time,3600,\nh/pump,h/gw,,,,,,{pump.address}\n",
    "points.csv": "device,point,role,type,mqtt_field,register,initial\nh/pump,speed,actuator,number,,holding 0,60\n"
                  "h/meter,leak,sensor,boolean,leak,,\n" + "".join(f"h/meter,{field},sensor,number,{field},,\n" for field in FIELDS),
    "rules/a.rules": 'rule stop; priority safety; when; rd h/meter ("leak", true); do; put h/pump ("speed", 0); end\n'})


def report(bridge):
    for count in itertools.count():
        bridge.publish("meter", {"leak": meter["leak"], "time": datetime.now(timezone.utc).isoformat(),
                                 **dict.fromkeys(FIELDS, count * meter["restless"])})
        time.sleep(0.02)


start_broker()
lab.start("--mqtt-broker", BROKER)
threading.Thread(target=report, args=(Client("bridge"),), daemon=True).start()
until("both", lambda: lab.device("h/meter")[1].get("leak") is False and pump.words[SPEED] == 60)
meter["restless"] = not CONTROL
time.sleep(8)
meter["leak"] = True
stops = within(12, lambda: pump.words[SPEED] == 0)
lab.run("alarms")
verdict(stops, "the pump stops", "it stopped" if stops else "it still ran 12 s after the leak")
