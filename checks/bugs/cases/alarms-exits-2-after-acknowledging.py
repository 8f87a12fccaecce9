"""Somebody acknowledges an alarm, and misspells the route that they want listed. With --control they spell it right."""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/panel,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/panel,temp,sensor,number,4\n", "alarms.csv": "alarm,route\n*,pharmacy\n",
          "rules/a.rules": 'bag h/calls\nrule call; when; get h/calls (?room); do; alarm "emergency call from", ?room; end\n'})
lab.start(gateway=False)
lab.run("put", "h/calls", '("theatre")')
until("the alarm", lambda: lab.alarms("theatre"))
lab.run("alarms", "--route", "pharmacy" if CONTROL else "farmacy", "--acknowledge", "h:" + lab.alarms("theatre")[0]["id"])
code, waits = lab.code, bool(lab.alarms("theatre"))
verdict(waits == (code == 2), "exit 2 with the alarm left as it was, or another code with the alarm acknowledged",
        f"exit {code}, and the alarm {'still waits' if waits else 'was acknowledged and has closed'}")
