"""A campus rule sets every building's air handler back at night. An edit of its speed, from 40 to 0, is tried with `apply --building a`.
Building b's air handler must stay at 40: either the edit reaches a alone, or it is refused. With --control the rule is a template,
with one rule for each building.
"""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

RULE = 'bag {b}/mode for b in * holds ("night")\n' + (
    'rule night for b in *\nwhen\n  rd {b}/mode ("night")\ndo\n  put {b}/ahu ("speed", %d)\nend\n' if CONTROL else
    'rule night\nwhen\n  rd a/mode ("night")\ndo\n  put */ahu ("speed", %d)\nend\n')
lab = Lab({
    "gateways.csv": "gateway\na/gw\nb/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\na/ahu,a/gw,1,yes\nb/ahu,b/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\na/ahu,speed,actuator,number,50\nb/ahu,speed,actuator,number,50\n",
    "rules/a.rules": RULE % 40,
})
lab.start()
lab.devices("a/ahu", "b/ahu")
until("the first firing", lambda: all('("speed", 40)' in lab.acts(name) for name in ("a/ahu", "b/ahu")))
lab.write({"rules/a.rules": RULE % 0})
lab.run("apply", "site", "--building", "a")
code, stopped = lab.code, within(8, lambda: '("speed", 0)' in lab.acts("b/ahu"))
verdict(not stopped, "b/ahu stays at 40", f"`apply --building a` exited with {code}, and b/ahu " + ("stopped" if stopped else "stays at 40"))
