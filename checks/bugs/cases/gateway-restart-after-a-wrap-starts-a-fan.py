"""A fan's 16-bit `uptime` runs over while its gateway watches. Later the gateway is down, and somebody stops the fan at its panel.
The drive has never restarted, so the gateway must find an override. With --control the uptime does not run over."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED, UPTIME = Equipment(), (1, "holding", 0), (1, "input", 0)
drive.words[UPTIME] = 1 if CONTROL else 40000
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host,modbus_timeout_s\nh/fan,h/gw,,,{drive.address},5\n",
    "points.csv": "device,point,role,type,register,signal\nh/fan,speed,actuator,number,holding 0,\nh/fan,up,sensor,number,input 0,uptime\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
for seconds in drive.words[UPTIME], 2 if CONTROL else 65530, 3, 3600:
    drive.words[UPTIME] = seconds
    until("the uptime", lambda: lab.device("h/fan") == ("ok", {"up": seconds}))
lab.commit('put h/fan ("speed", 60)', key="start", deadline_ms=20000)
until("the start", lambda: lab.parts("start") == ["applied"])
lab.kill("gateway")
drive.words[SPEED], drive.words[UPTIME] = 0, 3700
lab.gateway()
within(90, lambda: drive.words[SPEED] or lab.device("h/fan")[0] == "override")
verdict(drive.words[SPEED] == 0 and lab.device("h/fan")[0] == "override", "the fan stays stopped, and shows override",
        f"it is at {drive.words[SPEED]}, and Rouse shows {lab.device('h/fan')}")
