"""A controller without ReadPropertyMultiple modulates a fan at slot 16, and has moved it a little between any two readings of its array.
A safety hold is to stop the fan for 5 s. With --control the controller's program keeps one value.
"""

from rig.bacnet import AO, ARRAY, Controller, Point
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab


class Small(Controller):
    reads_many, modulates, scans = False, False, 0

    def read(self, which, what):
        if what == ARRAY and self.modulates:
            self.scans += 1
            fan.slots[16] = 40 if CONTROL else 40 + self.scans % 50 / 10
        return super().read(which, what)


fan = Point(0, commandable=True)
fan.slots[16] = 40
box = Small({(AO, 1): fan})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/fan,h/gw,,,1001,{box.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/fan,speed,actuator,number,0,100,,AO1\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
box.modulates = True
until("some readings", lambda: box.scans >= 8)
answer = lab.txn('hold h/fan ("speed", 0) for 5s', priority="safety", deadline_ms=20000)
stopped = within(20, lambda: ((AO, 1), 9, 0) in box.writes)
given_back = within(60, lambda: 9 not in fan.slots)
print("".join(line for line in lab.log("gateway").splitlines(True) if "h/fan" in line), end="")
verdict(stopped and given_back, "the fan is stopped, and then given back to its controller",
        f"the hold {answer.get('outcome')}, the writes were {box.writes}, and Rouse shows {lab.device('h/fan')}")
