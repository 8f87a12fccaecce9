"""A template is disabled for 8 hours and then renamed. A later edit of a label gives it a second lab. That lab's fan must stay off: either
the template's new rule is disabled, or an `apply` refuses. With --control the template keeps its name. With --at-once one edit does both.
"""

from rig.case import CONTROL, need, until, variant, verdict, within
from rig.lab import Lab

RULE = 'rule %s for lab in h/lab-* where use = "wet"\nwhen\n  rd {lab}/co2 ("ppm", > 1000)\ndo\n  put {lab}/fan ("speed", 80)\nend\n'
NAMES = [f"h/lab-{n}/{kind}" for n in (1, 2) for kind in ("co2", "fan")]
table = lambda second: "device,gateway,wake_period_s,on_demand,use\n" + "".join(f"{name},h/gw,1,yes,{second if 'lab-2' in name else 'wet'}\n" for name in NAMES)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": table("dry"),
    "points.csv": "device,point,role,type,initial\n" + "".join(f"h/lab-{n}/co2,ppm,sensor,number,400\nh/lab-{n}/fan,speed,actuator,number,0\n" for n in (1, 2)),
    "rules/a.rules": RULE % "purge",
})
lab.start()
lab.devices(*NAMES)
runs = lambda n: '("speed", 80)' in lab.acts(f"h/lab-{n}/fan")
lab.must("disable", "purge", "--for", "8h")
for n in 1, 2:
    lab.sample(f"h/lab-{n}/co2 ppm 1500")
    until("the reading", lambda: lab.device(f"h/lab-{n}/co2")[1].get("ppm") == 1500)
lab.write({"rules/a.rules": RULE % ("purge" if CONTROL else "co2-purge")})
if not variant("at-once"):
    lab.run("apply", "site")
need(not within(2, lambda: runs(1) or runs(2)), "a fan ran before the template gained a rule")
lab.write({"devices.csv": table("wet")})
lab.run("apply", "site")
code, fired = lab.code, within(6, lambda: runs(2))
verdict(not fired, "the fan of h/lab-2 stays off", f"`apply` exited with {code}, and the disabled template ran that fan at 80" if fired else "it stays off")
