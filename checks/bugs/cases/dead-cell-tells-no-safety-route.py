"""alarms.csv sends the alarms of a fire rule to the fire desk. The gateway of its detector dies. In the variant `escalation` the
detector's `silent` alarm escalates to the desk instead. In `catch-all` the rule's alarms do, and all others only after hours.
With --control only the detector dies."""

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Drive
from rig.webhook import Hook

ROUTES = ("silent,ward,2s,desk\n" if variant("escalation")
          else "fire,ward,2s,desk\n*,ward,4h,manager\n" if variant("catch-all") else "fire,desk,,\n")
detector, desk = Drive(), Hook()
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/ward/smoke,h/gw,,,{detector.address}\n",
    "points.csv": "device,point,role,type,register\nh/ward/smoke,level,sensor,number,input 5\n",
    "alarms.csv": "alarm,route,escalate_after,escalate_to\nraised,desk,,\n" + ROUTES,
    "rules/a.rules": 'bag h/notes\nrule fire; priority safety; when; rd h/ward/smoke ("level", > 50); do; alarm "fire"; end\n'})
lab.start()
until("the detector", lambda: lab.device("h/ward/smoke")[0] == "ok")
lab.spawn("webhook", "alarms", "--webhook", desk.url, "--route", "desk")
lab.commit('put h/notes (1); alarm "test call"')
until("the webhook", lambda: desk.under("opened", "test call"))
detector.lose_power(600) if CONTROL else lab.kill("gateway")
trouble = "does not answer" if CONTROL else "no gateway serves"
until("an alarm", lambda: lab.alarms(trouble))
told = within(20, lambda: desk.under("opened", trouble) or desk.under("opened", "the rule needs"))
verdict(told, "the desk learns that the detector cannot be heard", desk.posts)
