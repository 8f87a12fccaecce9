"""A fan accepts 60, which its feedback register would show after some seconds. Its gateway is killed before that, 2 s after the answer.
The fan runs, somebody stops it at its panel, and the gateway returns. With --control the gateway has seen the feedback first.
"""

import time

from rig.case import CONTROL, staged, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED, FEEDBACK = Equipment(), (1, "holding", 0), (1, "input", 0)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host,modbus_timeout_s\nh/fan,h/gw,,,{drive.address},5\n",
    "points.csv": "device,point,role,type,min,max,initial,register,feedback\nh/fan,speed,actuator,number,0,100,,holding 0,input 0\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
lab.commit('put h/fan ("speed", 0)', key="stop", deadline_ms=20000)
until("the stop", lambda: lab.parts("stop") == ["applied"])
lab.commit('put h/fan ("speed", 60)', key="start", deadline_ms=20000)
until("the write", lambda: drive.words[SPEED] == 60)
if CONTROL:
    drive.words[FEEDBACK] = 60
    until("the start", lambda: lab.parts("start") == ["applied"])
time.sleep(2)
lab.kill("gateway")
staged("OVERRIDE" not in lab.log("gateway"), "the gateway had given up waiting for the feedback")
drive.words[SPEED] = drive.words[FEEDBACK] = 0
lab.gateway()
within(90, lambda: drive.words[SPEED] or lab.device("h/fan")[0] == "override")
verdict(drive.words[SPEED] == 0 and lab.device("h/fan")[0] == "override", "the fan stays stopped, and shows override",
        f"it is at {drive.words[SPEED]} after the writes {[each[2][0] for each in drive.writes]}, and Rouse shows {lab.device('h/fan')}")
