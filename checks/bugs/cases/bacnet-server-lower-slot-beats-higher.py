"""A front end closes a damper at BACnet priority 8. A later write opens it at priority 10, which is lower. In BACnet the output follows its
highest filled slot, and a slot stays filled until it is relinquished. With --control the two writes come in the other order.
"""

from rig.bacnet import AO, ARRAY, served, start_server
from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab

HIGH, LOW = 8, 10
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
answers = {}
for slot, value in sorted([(HIGH, 0), (LOW, 100)], reverse=CONTROL):
    answers[slot] = front_end.write(damper, value, slot)
    if slot == HIGH:
        until("the damper to close", lambda: lab.output("h/damper") == '("position", 0)')
within(6, lambda: lab.output("h/damper") != '("position", 0)')
within(20, lambda: (front_end.read(damper, ARRAY) or [None] * HIGH)[HIGH - 1] == 0)
need(answers[HIGH] == "acknowledged", f"the writes were answered {answers}")
slots = {slot: value for slot, value in enumerate(until("the slots", lambda: front_end.read(damper, ARRAY)), 1) if value is not None}
output = lab.output("h/damper")
lab.run("holds")
verdict(output == '("position", 0)' and slots.get(HIGH) == 0, f"the damper stays closed, and slot {HIGH} shows 0",
        f"the damper did {output}, and its priority array is {slots}")
