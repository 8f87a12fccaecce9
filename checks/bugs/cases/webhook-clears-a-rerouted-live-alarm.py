"""A fridge is warm, and the pharmacy's webhook has been told. An edit of alarms.csv gives the alarm another route.
With --control the edit changes only its severity."""

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

TEXT = "vaccines are at risk"
table = lambda severity, route: {"alarms.csv": f"alarm,for,point,above,text,severity,route\nfridge,h/fridge,temp,8,{TEXT},{severity},{route}\nsilent,,,,,,pharmacy\n"}
lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n", **table("critical", "pharmacy")})
lab.start()
hook = Hook()
lab.spawn("webhook", "alarms", "--route", "pharmacy", "--webhook", hook.url)
lab.devices("h/fridge")
lab.sample("h/fridge temp 12")
until("the post", lambda: hook.under("opened", TEXT))
lab.write(table("high", "pharmacy") if CONTROL else table("critical", "night-shift"))
lab.must("apply", "site")
within(6, lambda: hook.under("cleared", TEXT))
live = lab.alarms(TEXT)
need(live and live[0]["active"] and lab.device("h/fridge")[1]["temp"] == 12, "the alarm is no longer active")
lab.run("alarms")
cleared = hook.under("cleared", TEXT)
verdict(not cleared, "the webhook lists no alarm under `cleared` while it is open and the fridge reads 12",
        f"it posted {cleared[0]['id']} under `cleared`, with route {cleared[0]['route']}; the status has h:{live[0]['id']} active" if cleared else "it listed none")
