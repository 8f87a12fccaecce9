"""A fan runs at 30, and accepts a hold at 80 for 8 s, together with its damper. Its gateway is killed before the feedback shows that.
Somebody stops the fan at its panel, and the gateway returns. With --control the gateway has seen the feedback first."""

import time

from rig.case import CONTROL, staged, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED, FEEDBACK = Equipment(), (1, "holding", 0), (1, "input", 0)
drive.words[SPEED] = drive.words[FEEDBACK] = 30
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host,modbus_timeout_s\nh/fan,h/gw,,,{drive.address},5\n",
    "points.csv": "device,point,role,type,min,max,initial,register,feedback\nh/fan,speed,actuator,number,0,100,30,holding 0,input 0\n"
                  "h/fan,damper,actuator,number,0,100,0,holding 1,\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
lab.commit('put h/fan ("speed", 30)', key="run", deadline_ms=20000)
until("the run", lambda: lab.parts("run") == ["applied"])
lab.commit('hold h/fan ("damper", 100) for 8s\nhold h/fan ("speed", 80) for 8s', key="boost", deadline_ms=20000)
until("the write", lambda: drive.words[SPEED] == 80)
if CONTROL:
    drive.words[FEEDBACK] = 80
    until("the boost", lambda: lab.parts("boost") == ["applied"])
time.sleep(2)
lab.kill("gateway")
staged(drive.words[SPEED] == 80, "the hold had ended")
drive.words[SPEED] = drive.words[FEEDBACK] = 0
lab.gateway()
within(90, lambda: drive.words[SPEED] or lab.device("h/fan")[0] == "override")
within(12, lambda: drive.words[SPEED])
verdict(drive.words[SPEED] == 0 and lab.device("h/fan")[0] == "override", "the fan stays stopped, and shows override",
        f"it is at {drive.words[SPEED]}, and Rouse shows {lab.device('h/fan')}")
