"""A BACnet controller keeps its analog output to one decimal place. A transaction commands 100 / 3, which reads back as 33.3: 0.1% off.
Then a safety hold tries to stop the fan. With --control the command is 33.34, which reads back as 33.3 too: 0.12% off.
"""

from rig.bacnet import AO, Controller, Point
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab


class Tenths(Controller):
    def write(self, which, value, slot):
        super().write(which, value and round(value, 1), slot)


fan = Point(10, commandable=True)
box = Tenths({(AO, 1): fan})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/fan,h/gw,,,1001,{box.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/fan,speed,actuator,number,0,100,,AO1\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
lab.commit(f'put h/fan ("speed", {"33.34" if CONTROL else "100 / 3"})', key="set")
until("the write", lambda: fan.present() == 33.3)
within(30, lambda: lab.parts("set") == ["applied"])
part, health = lab.parts("set"), lab.device("h/fan")[0]
stop = lab.txn('hold h/fan ("speed", 0)', key="stop", priority="safety")
within(20, lambda: fan.present() == 0)
lab.run("alarms")
print("".join(line for line in lab.log("gateway").splitlines(True) if "h/fan" in line), end="")
verdict(part == ["applied"] and health == "ok" and fan.present() == 0,
        "the part is applied, the fan is ok, and the safety hold stops it",
        f"the part is {part}, the fan is {health}, the safety hold ended {stop.get('outcome')} ({stop.get('reason')}), and the fan is at {fan.present()}")
