"""An operator holds a damper at 77 at the priority manual, which the BACnet server shows in slot 8. A front end writes NULL to slot 8.
With --control a BACnet write filled the slot.
"""

from rig.bacnet import AO, ARRAY, served, start_server
from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/damper,h/gw,2,yes\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_open_s\nh/damper,position,actuator,number,0,100,20,1800\n",
})
lab.start()
lab.devices("h/damper")
front_end = start_server(lab)
damper = served(AO, "h/damper position")
slot_8 = lambda: (front_end.read(damper, ARRAY) or ["unread"] * 8)[7]
if CONTROL:
    front_end.write(damper, 77, 8)
else:
    lab.txn('hold h/damper ("position", 77)', key="k", priority="manual")
until("the hold", lambda: slot_8() == 77 and lab.output("h/damper") == '("position", 77)')
answer = front_end.write(damper, None, 8)
need(answer, "the write was not answered")
good = answer != "acknowledged" or within(10, lambda: slot_8() is None)
got = f"NULL was {answer}, slot 8 reads {slot_8()}, and the damper stands at {lab.output('h/damper')}"
verdict(good, "NULL empties slot 8, or is refused", got)
