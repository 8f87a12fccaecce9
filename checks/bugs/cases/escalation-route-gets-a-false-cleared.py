"""An alarm escalates to on-call, who acknowledges it. Its cause ends for a moment and returns, so the same alarm is raised again.
With --control nobody acknowledges it."""

import time

from rig.case import CONTROL, staged, until, verdict
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/panel,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/panel,temp,sensor,number,4\n",
          "alarms.csv": "alarm,route,escalate_after,escalate_to\nleak,ward,10s,on-call\n",
          "rules/a.rules": 'bag h/state holds ("wet")\nrule leak; when; rd h/state ("wet"); do; alarm "water on the floor"; end\n'})
lab.start(gateway=False)
hook, TEXT = Hook(), "water on the floor"
lab.spawn("webhook", "alarms", "--route", "on-call", "--webhook", hook.url)
for turn in range(5):
    until("the escalation's post", lambda: hook.under("opened", TEXT))
    first = lab.alarms(TEXT)[0]["id"]
    if not CONTROL:
        lab.run("alarms", "--acknowledge", "h:" + first)
    hook.posts.clear()
    for verb in ("get", "put"):
        lab.call("POST", "/v1/transactions", {"key": f"{verb}-{turn}", "lines": f'{verb} h/state ("wet")'})
    time.sleep(4)
    now = lab.alarms(TEXT)[0]
    if now["id"] == first:
        break
staged(now["id"] == first and now["count"] > 1 and now["active"], "the alarm closed in each of the gaps")
cleared = hook.under("cleared", TEXT)
lab.run("audit", "leak")
verdict(not cleared, f"h:{first}, which never closed and is active, is not posted under `cleared`", f"on-call was {'' if cleared else 'not '}told that it had cleared")
