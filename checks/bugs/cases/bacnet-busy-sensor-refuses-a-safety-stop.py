"""One sensor of an air handler answers configuration-in-progress for good, while its fan's object works. A safety hold is to stop the fan.
With --control the sensor is missing instead. With --single the controller lacks ReadPropertyMultiple.
"""

from rig.bacnet import AI, AO, Controller, Point
from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab


class Box(Controller):
    reads_many = not variant("single")

    def lacks(self, which):
        return b"\x91\x00\x91\x02" if which == (AI, 1) and not CONTROL else super().lacks(which)


fan = Point(0, commandable=True)
box = Box({(AO, 1): fan, (AI, 1): Point(21), (AI, 2): Point(50)})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/ahu,h/gw,,,1001,{box.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/ahu,speed,actuator,number,0,100,40,AO1\n"
                  "h/ahu,celsius,sensor,number,,,,AI1\nh/ahu,pascal,sensor,number,,,,AI2\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/ahu") == ("ok", {"speed": 40, "celsius": 21, "pascal": 50}) and fan.present() == 40)
del box.objects[AI, 1]
until("the fault", lambda: lab.device("h/ahu")[0] == "fault")
answer = lab.txn('hold h/ahu ("speed", 0)', priority="safety", deadline_ms=20000)
stopped = within(20, lambda: fan.present() == 0)
box.objects[AI, 2].value = 5
reads_on = within(30, lambda: lab.device("h/ahu")[1].get("pascal") == 5)
print("".join(line for line in lab.log("gateway").splitlines(True) if "h/ahu" in line), end="")
verdict(stopped and reads_on, "the fan stops and the other sensor is read, as beside any broken sensor",
        f"the hold {answer.get('outcome')}, the fan is at {fan.present()}, and Rouse shows {lab.device('h/ahu')}")
