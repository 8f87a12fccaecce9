"""A hold of the priority normal closes a damper, and shows in slot 11. A front end's schedule then opens it at slot 16, which is lower.
With --control the hold is manual, and shows in slot 8.
"""

from rig.bacnet import AO, ARRAY, served, start_server
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

PRIORITY, SLOT, CLOSED = *(("manual", 8) if CONTROL else ("normal", 11)), '("position", 0)'
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/damper,h/gw,2,yes\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_open_s\nh/damper,position,actuator,number,0,100,20,1800\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
lab.devices("h/damper")
front_end = start_server(lab)
damper = served(AO, "h/damper position")
slots = lambda: {slot: value for slot, value in enumerate(front_end.read(damper, ARRAY) or [], 1) if value is not None}
lab.commit(f"hold h/damper {CLOSED}", priority=PRIORITY, deadline_ms=20000)
until("the damper to close", lambda: lab.output("h/damper") == CLOSED and slots() == {SLOT: 0})
answer = front_end.write(damper, 100, 16)
within(6, lambda: lab.output("h/damper") != CLOSED)
verdict(lab.output("h/damper") == CLOSED, "the damper stays closed",
        f"the write was {answer}, the damper did {lab.output('h/damper')}, and its priority array is {slots()}")
