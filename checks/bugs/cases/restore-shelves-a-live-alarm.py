"""A fridge's alarm is shelved for a defrosting, and a backup is taken. It is unshelved and acknowledged, and closes. Later the backup is
restored into the same cluster and resumed. Then the fridge goes to 20: its alarm must be `active`. With --control the backup follows the unshelving.
"""

import json

from rig.case import CONTROL, until, verdict
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
    "alarms.csv": "alarm,for,point,above,severity\nwarm,h/fridge,temp,8,critical\n",
    "rules/a.rules": "bag h/notes\n",
})
alarms = lambda: [alarm for alarm in json.loads(lab.must("alarms", "--json", quiet=True))["alarms"] if alarm["kind"] == "limit"]
lab.start()
lab.devices("h/fridge")
lab.sample("h/fridge temp 12")
until("the first alarm", alarms)
first = alarms()[0]["id"]
lab.must("alarms", "--shelve", first, "--for", "8h", "--why", "defrosting")
lab.sample("h/fridge temp 4")
until("the reading", lambda: lab.device("h/fridge")[1].get("temp") == 4)
if not CONTROL:
    lab.must("backup", "saved")
lab.must("alarms", "--unshelve", first)
if CONTROL:
    lab.must("backup", "saved")
lab.must("alarms", "--acknowledge", first)
until("it to close", lambda: not alarms())
lab.must("restore", "saved", "--yes")
lab.must("resume")
lab.sample("h/fridge temp 20")
until("the new alarm", lambda: any("read 20" in alarm["text"] for alarm in alarms()))
lab.run("alarms")
states = [alarm["state"] for alarm in alarms()]
verdict(states == ["active"], "the new excursion's alarm is active", f"it is {states}")
