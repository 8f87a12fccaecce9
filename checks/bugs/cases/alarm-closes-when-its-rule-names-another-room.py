"""A rule raises an alarm that names a room above 30. The pharmacy is at 35, and somebody acknowledges its alarm. The theatre goes
to 33. Then the pharmacy gets hotter still. With --control the theatre stays cool."""

import time

from rig.case import CONTROL, until, verdict
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/pharmacy,h/gw,1,yes\nh/theatre,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/pharmacy,temp,sensor,number,20\nh/theatre,temp,sensor,number,20\n",
          "rules/a.rules": 'bag h/temps\n'
          'rule note for device d in h/*; when; rd {d} ("temp", ?t); do; set h/temps ("{d}", ?t); end\n'
          'rule hot; when; rd h/temps (?room, > 30); do; alarm "too hot in", ?room; end\n'})
lab.start()
lab.devices("h/pharmacy", "h/theatre")
hook = Hook()
lab.spawn("webhook", "alarms", "--webhook", hook.url)
def read(room, value):
    lab.sample(f"{room} temp {value}")
    until("the reading", lambda: [room, value] in [entry["tuple"] for entry in lab.call("GET", "/v1/bags/h/temps").get("entries", [])])
TEXT = "too hot in h/pharmacy"
read("h/pharmacy", 35)
until("the post", lambda: hook.under("opened", TEXT))
lab.must("alarms", "--acknowledge", hook.under("opened", TEXT)[0]["id"])
read("h/theatre", 22 if CONTROL else 33)
read("h/pharmacy", 40)
time.sleep(8)
lab.run("rd", "h/temps")
lab.run("alarms")
still, cleared = [alarm for alarm in lab.alarms(TEXT) if alarm["active"]], hook.under("cleared", TEXT)
verdict(still and not cleared, "the pharmacy's alarm stays open, since the pharmacy has been above 30 throughout, and the rule's match has not ended",
        f"it is {'open' if still else 'not open'}, and was {'' if cleared else 'not '}posted under `cleared`, with the pharmacy at 40")
