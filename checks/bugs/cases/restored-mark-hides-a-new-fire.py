"""Smoke fires a `safety` rule, which sounds a siren for 2 s. A backup is taken while the smoke lasts. The smoke clears, and that is logged.
The backup is restored into the same cluster. Before `resume` there is new smoke, which the gateway hears. The rule must fire for it, or at
least be recorded as missed, with its alarm. With --control the backup is taken after the first smoke has cleared.
"""

import json

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/detector,h/gw,1,yes\nh/siren,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/detector,smoke,sensor,number,0\nh/siren,on,actuator,number,0\n",
    "rules/a.rules": 'rule fire\n  priority safety\nwhen\n  rd h/detector ("smoke", 1)\ndo\n  hold h/siren ("on", 1) for 2s\nend\n',
})
smoke = lambda: lab.device("h/detector")[1].get("smoke")
soundings = lambda: lab.acts("h/siren").count('("on", 1)')
alarms = lambda: [alarm["kind"] for alarm in json.loads(lab.must("alarms", "--json", quiet=True))["alarms"] if alarm["subject"] == "fire"]
lab.start()
lab.devices("h/detector", "h/siren")
lab.sample("h/detector smoke 1")
until("the siren to sound and stop", lambda: lab.acts("h/siren")[-2:] == ['("on", 1)', '("on", 0)'])
if not CONTROL:
    lab.must("backup", "saved")
lab.sample("h/detector smoke 0")
until("clear air", lambda: smoke() == 0)
if CONTROL:
    lab.must("backup", "saved")
lab.must("restore", "saved", "--yes")
lab.sample("h/detector smoke 1")
joins = lab.lines.count("h/detector restore")
lab.must("resume")
until("the detector to join", lambda: lab.lines.count("h/detector restore") > joins and smoke() == 1)
within(30, lambda: soundings() > 1)
lab.run("history", "fire")
verdict(soundings() > 1 or alarms(), "the second fire sounds the siren, or raises an alarm", f"{soundings()} soundings for 2 fires; alarms {alarms()}")
