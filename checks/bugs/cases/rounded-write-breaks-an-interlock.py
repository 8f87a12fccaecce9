"""An interlock forbids a heater to be on while its Modbus fan is at 0. The fan's register holds whole numbers. With the heater on,
a rule computes a fan speed of 0.4 from a sensor, which the gateway writes as 0. With --control it computes 0, which is refused."""

import time

from rig.case import CONTROL, say, until, verdict
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED = Equipment(), (1, "holding", 0)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,mains,modbus_host\nh/fan,h/gw,,,,{drive.address}\n"
                   "h/heater,h/gw,1,yes,yes,\nh/co2,h/gw,1,yes,yes,\n",
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,0,holding 0\n"
                  "h/heater,on,actuator,boolean,,,false,\nh/co2,ppm,sensor,number,,,800,\n",
    "rules/a.rules": """
never heat-without-air
  h/heater ("on", true)
  h/fan ("speed", <= 0)
end
rule ventilate
when
  rd h/co2 ("ppm", ?ppm)
do
  put h/fan ("speed", (?ppm - 400) / 10)
end
"""})
lab.run("check", "site")
if lab.code != 0:
    verdict(True, "the fan never stands at 0 with the heater on", "the site is refused")
lab.start()
lab.devices("h/heater", "h/co2")
until("the fan", lambda: drive.words[SPEED] == 40)
lab.commit('put h/heater ("on", true)')
until("the heater", lambda: "true" in str(lab.output("h/heater")))
ppm = 400 if CONTROL else 404
say(f"the CO2 falls to {ppm}")
lab.sample(f"h/co2 ppm {ppm}")
time.sleep(15)
lab.run("history")
lab.run("why", "heat-without-air")
lab.run("points", "h")
alarms = lab.run("alarms").strip()
speed, heater = drive.words[SPEED], lab.output("h/heater")
verdict(speed > 0 or "false" in heater, "the fan never stands at 0 with the heater on",
        f"the fan's register is {speed} after the writes {[w[2][0] for w in drive.writes]}, and the heater is at {heater}. {alarms}")
