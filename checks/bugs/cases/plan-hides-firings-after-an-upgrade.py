"""After an upgrade from 0.3.0, an edit adds one empty bag. Any rule that the `apply` fires must have been listed by `plan`.
Both rules have fired for a match that lasts, and an operator has stopped both fans since. With --control the rules do not have the
template's variable in a string.
"""

import os
import signal
import time

from rig.case import CONTROL, ROUSE, need, skip_unless, until, verdict, within
from rig.lab import Lab

skip_unless(os.environ.get("ROUSE_0_3_0"), "set ROUSE_0_3_0 to the launcher of a build of 0.3.0")
SITE = {
    "gateways.csv": "gateway\na/gw\nb/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\n" + "".join(f"{b}/fan,{b}/gw,1,yes\n{b}/co2,{b}/gw,1,yes\n" for b in "ab"),
    "points.csv": "device,point,role,type,initial\n" + "".join(f"{b}/fan,speed,actuator,number,50\n{b}/co2,ppm,sensor,number,1500\n" for b in "ab"),
    "rules/a.rules": 'bag {b}/log for b in *\nrule boost for b in *\nwhen\n  rd {b}/co2 ("ppm", > 1000)\ndo\n  put {b}/fan ("speed", 80)\n'
                     '  put {b}/log ("boost' + ("" if CONTROL else " in {b}") + '")\nend\n',
}

lab = Lab(SITE)
restarted = lambda: [fan for fan in ("a/fan", "b/fan") if lab.acts(fan).count('("speed", 80)') > 1]
lab.program = os.environ["ROUSE_0_3_0"]
lab.start()
lab.devices("a/fan", "b/fan")
until("the first firings", lambda: all('("speed", 80)' in lab.acts(fan) for fan in ("a/fan", "b/fan")))
lab.must("txn", "--wait", 'put a/fan ("speed", 0)', 'put b/fan ("speed", 0)')
lab.program = ROUSE
lab.kill("c1", signal.SIGTERM)
lab.coordinator(1)
until("the new cluster version", lambda: lab.call("GET", "/v1/status").get("cluster_version", 0) >= 6)
lab.kill("gateway", signal.SIGTERM)
lab.gateway()
need(not within(8, lambda: restarted()), "the upgrade itself fired a rule")
lab.write({"rules/notes.rules": "bag a/notes\n"})
told = "Fires at once" in lab.must("plan", "site")
lab.run("apply", "site")
time.sleep(6)
verdict(told or not restarted(), "the fans stay off, or `plan` lists the firings",
        f"`plan` listed {'them' if told else 'no firing'}, and the fans that started are {restarted()}")
