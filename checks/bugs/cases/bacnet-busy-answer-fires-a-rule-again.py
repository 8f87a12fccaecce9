"""A BACnet input stays true throughout, and a rule doses once when it becomes so. The controller, which lacks ReadPropertyMultiple,
answers three single requests for the input, 5 s apart, with the error device-busy. With --control it is never busy.
With --many it has ReadPropertyMultiple, and is busy in the same way.
"""

import time

from rig.bacnet import BI, READ, READ_MANY, Controller, Point, object_of
from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab


class Small(Controller):
    reads_many, busy = variant("many"), False

    def answer(self, invoke, service, asked):
        if self.busy and service in (READ, READ_MANY) and object_of(asked[0][1]) == (BI, 1):
            self.busy = False
            return bytes([0x50, invoke, service, 0x91, 0, 0x91, 3])
        return super().answer(invoke, service, asked)


call = Point(0)
box = Small({(BI, 1): call})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/tank,h/gw,,,1001,{box.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/tank,filled,sensor,boolean,,,,BI1\n",
    "rules/a.rules": 'bag h/doses\nrule dose\nwhen\n  rd h/tank ("filled", true)\ndo\n  put h/doses ("dose")\nend\n',
})
doses = lambda: lab.run("rd", "h/doses", '("dose")', quiet=True).count('("dose")')
lab.start()
until("the tank", lambda: lab.device("h/tank") == ("ok", {"filled": False}))
call.value = 1
until("the first dose", lambda: doses() == 1)
for _ in range(3):
    time.sleep(5)
    box.busy = not CONTROL
time.sleep(6)
count = doses()
lab.run("history")
print("".join(line for line in lab.log("gateway").splitlines(True) if "h/tank" in line), end="")
verdict(count == 1, "one match, and so one commit", f"{count} commits")
