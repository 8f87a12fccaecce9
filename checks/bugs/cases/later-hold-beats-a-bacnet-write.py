"""A front end closes a damper at BACnet priority 9. A client then holds it open at `normal`, which shows in slot 11. The higher slot
must keep the output. Slot 3, which a `manual` hold would beat, must take no write. With --control the hold is a `comfort` one."""

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/damper,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,min,max,initial,bacnet_open_s\nh/damper,position,actuator,number,0,100,20,1800\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
lab.devices("h/damper")
front_end = start_server(lab)
until("the write", lambda: front_end.write(served(AO, "h/damper position"), 0, 9) == "acknowledged")
until("the damper to close", lambda: lab.output("h/damper") == '("position", 0)')
answer = lab.txn('hold h/damper ("position", 100)', key="open", priority="comfort" if CONTROL else "normal", deadline_ms=25000)
until("its end", lambda: answer["outcome"] == "aborted" or lab.parts("open") == ["applied"])
within(3 if CONTROL else 20, lambda: lab.output("h/damper") != '("position", 0)')
third = front_end.write(served(AO, "h/damper position"), 0, 3) if not CONTROL else "error 40"
verdict(lab.output("h/damper") == '("position", 0)' and third == "error 40", "the damper stays closed, and slot 3 is refused",
        f"it did {lab.acts('h/damper')}, and slot 3 was answered: {third}")
