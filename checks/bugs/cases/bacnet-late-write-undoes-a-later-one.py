"""The line between 'rouse bacnet' and the cluster stalls while a front end starts a fan (80, slot 8). The server gives that write up.
The line returns, and the front end stops the fan (0, slot 8), which is acknowledged. Then the stalled connection's bytes arrive, as TCP's
back-off makes them do. With --control they arrive as soon as the line returns, before the second write.
"""

import threading

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, need, say, staged, until, verdict, within
from rig.lab import Lab
from rig.wires import Wire

armed, down, retransmitted = threading.Event(), threading.Event(), threading.Event()


class LateWire(Wire):
    def carry(self, data, sink, is_request):
        if armed.is_set() and data.startswith(b"POST"):
            armed.clear()
            down.set()
        if down.is_set():
            retransmitted.wait()
        sink.sendall(data)


lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,2,yes\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_open_s\nh/fan,speed,actuator,number,0,100,20,1800\n",
})
lab.start()
lab.devices("h/fan")
front_end = start_server(lab, "--server", LateWire(lab.apis[1]).url)
fan = served(AO, "h/fan speed")
armed.set()
say("the front end writes 80, and the line stalls as that is sent on")
need(front_end.write(fan, 80, 8, patience=3) is None, "the first write was answered")
staged(down.is_set(), "the first write was not sent on")
within(20, lambda: '"speed", 80' in lab.log("server"))
down.clear()
say("the line is back")
if CONTROL:
    retransmitted.set()
    within(10, lambda: lab.output("h/fan") == '("speed", 80)')
if not within(20, lambda: front_end.write(fan, 0, 8) == "acknowledged"):
    retransmitted.set()
    until("the second write", lambda: front_end.write(fan, 0, 8) == "acknowledged")
say("the write of 0 is acknowledged")
until("the fan to stop", lambda: lab.output("h/fan") == '("speed", 0)')
retransmitted.set()
within(15, lambda: lab.output("h/fan") != '("speed", 0)')
print(lab.log("server"))
lab.run("holds")
output = lab.output("h/fan")
verdict(output == '("speed", 0)', "the fan stays at 0, the last write, which was acknowledged", f"it did {lab.acts('h/fan')}")
