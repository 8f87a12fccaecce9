"""A fan is stopped at its panel just as its 16-bit uptime runs over. That is no restart, so it must not be written again.
With --control the uptime only rises.
"""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED, UPTIME = Equipment(), (1, "holding", 0), (1, "holding", 1)
drive.words[UPTIME] = 65534
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{drive.address}\n",
    "points.csv": "device,point,role,type,min,max,register,signal\nh/fan,speed,actuator,number,0,100,holding 0,\n"
                  "h/fan,up,sensor,number,,,holding 1,uptime\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
lab.must("txn", "--wait", 'put h/fan ("speed", 60)')
drive.words.update({SPEED: 0, UPTIME: 65535 if CONTROL else 0})
within(30, lambda: drive.words[SPEED] or lab.device("h/fan")[0] == "override")
verdict(drive.words[SPEED] == 0 and lab.device("h/fan")[0] == "override", "the fan stays stopped, and shows override",
        f"it is at {drive.words[SPEED]}, and Rouse shows {lab.device('h/fan')}")
