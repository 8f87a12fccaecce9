"""A fridge reads 12, and its alarm is acknowledged. A backup is taken. The fridge goes back to 4, and the alarm closes. The backup is
restored into the same cluster, and before `resume` the fridge goes to 20. That is a new excursion, so its alarm must be `active`.
With --control the backup is taken after the first alarm has closed.
"""

import json

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
    "alarms.csv": "alarm,for,point,above,severity,route,escalate_after,escalate_to\nwarm,h/fridge,temp,8,critical,pharmacy,15m,on-call\n",
    "rules/a.rules": "bag h/notes\n",
})
alarms = lambda: [alarm for alarm in json.loads(lab.must("alarms", "--json", quiet=True))["alarms"] if alarm["kind"] == "limit"]
states = lambda: [alarm["state"] for alarm in alarms()]
lab.start()
lab.devices("h/fridge")
lab.sample("h/fridge temp 12")
until("the first alarm", alarms)
lab.must("alarms", "--acknowledge", alarms()[0]["id"])
if not CONTROL:
    lab.must("backup", "saved")
lab.sample("h/fridge temp 4")
until("it to close", lambda: not alarms())
if CONTROL:
    lab.must("backup", "saved")
lab.must("restore", "saved", "--yes")
lab.sample("h/fridge temp 20")
lab.must("resume")
until("the new reading", lambda: lab.device("h/fridge")[1].get("temp") == 20)
told = within(15, lambda: "active" in states())
lab.run("alarms")
verdict(told, "the new excursion to 20 has an active alarm", f"the limit's alarms are {states()}")
