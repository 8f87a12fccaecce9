"""A running Modbus fan cannot be reached until its building has been paused twice. Then it joins, and must take a `safety` stop.
With --control there is no pause."""

from ports import free_port
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, other, SPEED = Equipment(), Equipment(), (1, "holding", 0)
devices = lambda host: {
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{host}\nh/other,h/gw,,,{other.address}\n"}
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    **devices(f"127.0.0.1:{free_port()}"),
    "points.csv": "device,point,role,type,initial,register\nh/fan,speed,actuator,number,60,holding 0\nh/other,speed,actuator,number,60,holding 0\n",
    "rules/a.rules": "bag h/notes\n",
})
drive.words[SPEED] = 20
lab.start()
until("the other fan", lambda: other.words[SPEED] == 60)
for _ in range(0 if CONTROL else 2):
    lab.must("pause", "h", "--why", "a drill")
    lab.must("resume", "--yes")
lab.write(devices(drive.address))
lab.must("apply", "site")
until("the fan's join", lambda: drive.words[SPEED] == 60 or lab.device("h/fan")[0] == "override")
answer = lab.txn('put h/fan ("speed", 0)', priority="safety", deadline_ms=20000)
stops = answer["outcome"] == "committed" and within(15, lambda: drive.words[SPEED] == 0)
verdict(stops, "the fan stops", f"the stop {answer['outcome']}, and the fan stands at {drive.words[SPEED]}")
