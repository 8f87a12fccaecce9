"""An air handler's probe is broken. Then an operator stops its fan from a front end. With --control the probe works."""

from rig.bacnet import AI, AO, FAULT, Controller, Point
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

fan, probe = Point(0, commandable=True), Point(21)
box = Controller({(AO, 1): fan, (AI, 1): probe})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/ahu,h/gw,,,1001,{box.address}\n",
    "points.csv": "device,point,role,type,initial,bacnet_object\nh/ahu,speed,actuator,number,40,AO1\nh/ahu,celsius,sensor,number,,AI1\n"})
lab.start()
until("the fan", lambda: lab.device("h/ahu") == ("ok", {"speed": 40, "celsius": 21}) and fan.present() == 40)
if not CONTROL:
    probe.flags = FAULT
    until("the fault", lambda: lab.alarms("no reading of celsius"))
fan.slots[8] = 0
verdict(within(20, lambda: lab.alarms("somebody else commands")), "the alarm `override`", lab.run("alarms", quiet=True))
