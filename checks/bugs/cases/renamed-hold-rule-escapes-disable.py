"""A rule that holds a fan is disabled for 8 hours, and an edit then changes nothing but its name. The fan must stay off: either the rule
stays disabled, or `apply` refuses. With --control the rule has `put` in place of `hold`. With --template it is a `safety` template.
"""

from rig.case import CONTROL, need, until, variant, verdict, within
from rig.lab import Lab

LINE = 'put h/lab-1/fan ("speed", 80)' if CONTROL else 'hold h/lab-1/fan ("speed", 80) for 10m'
RULE = 'rule %s\nwhen\n  rd h/lab-1/co2 ("ppm", > 1000)\ndo\n  ' + LINE + '\nend\n'
if variant("template"):
    RULE = RULE.replace("h/lab-1", "{lab}").replace(" for 10m", "").replace("rule %s", "rule %s for lab in h/lab-*\n  priority safety")
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/lab-1/co2,h/gw,1,yes\nh/lab-1/fan,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/lab-1/co2,ppm,sensor,number,400\nh/lab-1/fan,speed,actuator,number,0\n",
    "rules/a.rules": RULE % "purge",
})
lab.start()
lab.devices("h/lab-1/co2", "h/lab-1/fan")
runs = lambda: '("speed", 80)' in lab.acts("h/lab-1/fan")
lab.must("disable", "purge", "--for", "8h")
lab.sample("h/lab-1/co2 ppm 1500")
until("the reading", lambda: lab.device("h/lab-1/co2")[1].get("ppm") == 1500)
need(not within(3, runs), "the disabled rule fired before the edit")
lab.write({"rules/a.rules": RULE % "co2-purge"})
lab.run("apply", "site")
code, fired = lab.code, within(6, runs)
verdict(not fired, "the fan stays off", f"`apply` exited with {code}, and the renamed rule ran the fan at 80" if fired else "the fan stays off")
