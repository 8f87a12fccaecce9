"""A backup is taken during a brief spike to 35, too short for the rule's `when for 10s`. The room goes back to 20, and that is logged.
After a restore and a plain `resume`, the rule must not start the chiller on the backup's 35. The sensor has no wake-up receiver.
--loop does the same with a loop that reads the sensor. With --control the backup is taken after the spike.
"""

from rig.case import CONTROL, staged, until, variant, verdict, within
from rig.lab import Lab

RULE = 'rule hot\nwhen for 10s\n  let ?most = max of h/stat-* ("temp")\n  if ?most > 30\ndo\n  put h/chiller ("load", 100)\nend\n'
LOOP = ('rule cool\n  every 1s\ndo\n  rd h/stat-1 ("temp", ?t)\n  let ?load = pi(?t - 20, gain 1, integral 5s, min 0, max 100)\n'
        '  put h/chiller ("load", if ?load > 60 then 100 else 0)\nend\n')
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/stat-1,h/gw,300,no\nh/chiller,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/stat-1,temp,sensor,number,20\nh/chiller,load,actuator,number,0\n",
    "rules/a.rules": LOOP if variant("loop") else RULE,
})
def sense(value):
    lab.sample(f"h/stat-1 temp {value}")
    until("the reading", lambda: lab.device("h/stat-1")[1].get("temp") == value)

started = lambda: any("100" in act for act in lab.acts("h/chiller"))
lab.start()
lab.devices("h/stat-1", "h/chiller")
sense(35)
if CONTROL:
    sense(20)
lab.must("backup", "saved")
sense(20)
staged(not within(12, started), "the spike lasted too long")
for attempt in range(3):  # A sensor that happens to be awake joins at once, and nothing shows.
    lab.must("restore", "saved", "--yes")
    lab.must("resume")
    if moved := within(25, started):
        break
lab.run("rd", "h/stat-1")
lab.run("alarms")
verdict(not moved, "the room is at 20, so the chiller stays off", f"the chiller did {lab.acts('h/chiller')}")
