"""`fault` alarms escalate after 40 s. A probe breaks, and somebody acknowledges that at once. Later its gateway is away for some
seconds. With --control the probe breaks only once the gateway is back."""

import time

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/probe,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial,min,max\nh/probe,temp,sensor,number,20,-40,80\n",
          "alarms.csv": "alarm,escalate_after,escalate_to\nfault,40s,on-call\n", "rules/a.rules": "bag h/notes\n"})
lab.start()
lab.devices("h/probe")
hook, TEXT = Hook(), "no reading of temp"
lab.spawn("webhook", "alarms", "--route", "on-call", "--webhook", hook.url)
if not CONTROL:
    lab.sample("h/probe temp 999")
    until("the alarm", lambda: lab.alarms(TEXT))
    lab.must("alarms", "--acknowledge", "h:" + lab.alarms(TEXT)[0]["id"])
time.sleep(40)
lab.kill("gateway")
until("the cell's alarm", lambda: lab.alarms("no gateway serves"))
need(not hook.under("opened", TEXT), "it escalated before the outage")
lab.gateway()
until("the probe's alarm", lambda: lab.alarms(TEXT) and not lab.alarms("no gateway serves") or (CONTROL and lab.sample("h/probe temp 999")))
back = time.time()
called = within(15, lambda: hook.under("opened", TEXT))
after = time.time() - back
lab.run("audit", "fault")
verdict(not called, "on-call is not called until the alarm has gone unacknowledged for 40 s",
        f"on-call was called {after:.1f} s after the alarm showed again" if called else "on-call was not called in 15 s")
