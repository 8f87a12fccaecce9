"""A new Modbus fan is listed under a gateway that cannot reach it, so it never joins. An edit gives it the right gateway and host.
It must be written its initial value, and take a `safety` stop. With --control only the host was wrong."""

from ports import free_port
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED = Equipment(), (1, "holding", 0)
devices = lambda gateway, host: {
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,{gateway},,,{host}\nh/other,h/east,,,{other.address}\n"}
other = Equipment()
lab = Lab({
    "gateways.csv": "gateway\nh/east\nh/west\n",
    **devices("h/west" if CONTROL else "h/east", f"127.0.0.1:{free_port()}"),
    "points.csv": "device,point,role,type,initial,register\nh/fan,speed,actuator,number,60,holding 0\nh/other,speed,actuator,number,60,holding 0\n",
    "rules/a.rules": "bag h/notes\n",
})
drive.words[SPEED] = 20
lab.start()
until("the other fan", lambda: other.words[SPEED] == 60)
lab.write(devices("h/west", drive.address))
lab.must("apply", "site")
within(90, lambda: drive.words[SPEED] == 60 or lab.device("h/fan")[0] == "override")
speed = drive.words[SPEED]
answer = lab.txn('put h/fan ("speed", 0)', priority="safety", deadline_ms=20000)
verdict(speed == 60 and answer["outcome"] == "committed", "the fan is written 60, and takes the stop", f"it stood at {speed}, and the stop {answer['outcome']}")
