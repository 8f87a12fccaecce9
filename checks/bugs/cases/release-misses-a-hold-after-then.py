"""Ann holds a lamp, starts a fan, and then holds a damper. The fan's write is slow to be taken, so the damper's hold waits. 'rouse holds --release' ends
Ann's holds. Then the fan takes its write. With --control the fan takes it before the release.
"""

from rig.bacnet import AO, WRITE, Controller, Point
from rig.case import CONTROL, need, until, verdict
from rig.lab import Lab


class Slow(Controller):
    takes_writes = False

    def answer(self, invoke, service, asked):
        return super().answer(invoke, service, asked) if service != WRITE or self.takes_writes else None


fan = Slow({(AO, 1): Point(10, commandable=True)})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\nh/fan,h/gw,,,1001,{fan.address}\n"
                   "h/lamp,h/gw,1,yes,,\nh/damper,h/gw,1,yes,,\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/fan,speed,actuator,number,0,100,,AO1\n"
                  "h/lamp,level,actuator,number,0,100,0,\nh/damper,position,actuator,number,0,100,0,\n",
})
lab.start()
lab.devices("h/lamp", "h/damper")
until("the fan", lambda: lab.device("h/fan")[0] == "ok")
held = lambda: [row["device"] for row in lab.call("GET", "/v1/holds")["rows"]]
answer = lab.txn('hold h/lamp ("level", 100) as client:ann\nput h/fan ("speed", 80)\nthen\nhold h/damper ("position", 100) as client:ann', key="k")
need(answer.get("outcome") == "committed", answer)
until("the lamp", lambda: lab.output("h/lamp"))
if CONTROL:
    fan.takes_writes = True
    until("the damper", lambda: lab.output("h/damper"))
said, code = lab.run("holds", "--release", "client:ann").splitlines()[-1], lab.code
fan.takes_writes = True
until("the transaction's end", lambda: not {"pending", "overdue"} & set(lab.parts("k")))
lab.run("holds")
left = held()
verdict(code != 0 or not left, "after a release that exits with 0, no earlier commit leaves the owner a hold", f"'{said}', exit {code}; then held: {left}")
