"""A warm fridge's alarm is shelved. The receiver takes each post in, but its answers are lost (504 from its proxy) until the alarm is off the shelf
again. Then it is well. With --control its answers are never lost.
"""

import threading

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

TEXT, heard, failing = "vaccines are at risk", [], threading.Event()


class Receiver(Hook):
    def receive(self, post):
        status = 504 if failing.is_set() else 200
        heard.extend((heading, status) for heading, alarms in post.items() for alarm in alarms if TEXT in alarm["text"])
        return status


believed = lambda: heard[-1][0] if heard else None
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
    "alarms.csv": f"alarm,for,point,above,text,severity\nfridge,h/fridge,temp,8,{TEXT},critical\n",
})
lab.start()
lab.spawn("webhook", "alarms", "--webhook", Receiver().url)
lab.devices("h/fridge")
lab.sample("h/fridge temp 12")
until("the alarm's post", lambda: believed() == "opened")
if not CONTROL:
    failing.set()
lab.must("alarms", "--shelve", "h:" + lab.alarms(TEXT)[0]["id"], "--for", "8s", "--why", "defrosting")
until("the shelving's post", lambda: believed() == "shelved")
until("the shelf to end", lambda: any(not alarm.get("shelved") for alarm in lab.alarms(TEXT)))
within(6, lambda: believed() == "opened")
failing.clear()
good = within(20, lambda: heard[-1] == ("opened", 200))
lab.run("alarms")
verdict(good, "the alarm is listed under `opened` when it comes off the shelf", f"the receiver heard {heard}")
