"""`rouse replace` is given the name of a healthy detector that a `safety` rule reads, and `rouse rollback` is tried at once. Either the
replacement must be refused without --disarm, or the rollback must undo it. With --control the unit is replaced in the other
documented way, by a new `hardware_id`.
"""

from rig.case import CONTROL, verdict, within
from rig.lab import Lab

devices = lambda unit: {"devices.csv": f"device,gateway,wake_period_s,on_demand,hardware_id\nh/detector,h/gw,1,yes,{unit}\nh/gas,h/gw,1,yes,\n"}
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n", **devices(""),
    "points.csv": "device,point,role,type,initial\nh/detector,smoke,sensor,number,0\nh/gas,open,actuator,number,1\n",
    "rules/a.rules": 'rule fire\n  priority safety\nwhen\n  rd h/detector ("smoke", 1)\ndo\n  put h/gas ("open", 0)\nend\n',
})
lab.start()
lab.devices("h/detector", "h/gas")
if CONTROL:
    lab.write(devices("f4:ce:36:00:1a:2b:3c:4d"))
    lab.run("apply", "site")
else:
    lab.run("replace", "h/detector")
codes = [lab.code]
if lab.code == 0:
    lab.run("rollback")
    codes.append(lab.code)
lab.sample("h/detector smoke 1")
shut = within(20, lambda: '("open", 0)' in lab.acts("h/gas"))
lab.run("alarms")
verdict(shut, "no flag was given, so smoke still shuts the gas", f"exit codes {codes}, and the gas {'is shut' if shut else 'stays open'}")
