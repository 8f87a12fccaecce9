"""A safety rule follows the highest of two detectors, and one of them breaks. With --control it reads them with `rd any`."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

WHEN = 'rd any h/smoke-* ("level", > 50)' if CONTROL else 'let ?most = max of h/smoke-* ("level"); if ?most > 50'
lab = Lab(tables("h/smoke-1,h/gw,1,yes,yes\nh/smoke-2,h/gw,1,yes,yes\n", "", f'rule fire; priority safety; when; {WHEN}; do; alarm "fire"; end\n')
          | {"points.csv": "device,point,role,type,max,initial\nh/smoke-1,level,sensor,number,100,0\nh/smoke-2,level,sensor,number,100,0\n"})
lab.start()
lab.devices("h/smoke-1", "h/smoke-2")
lab.sample("h/smoke-1 level 999")
until("the fault", lambda: lab.alarms("no reading of level"))
verdict(within(10, lambda: lab.alarms("the rule needs h/smoke-1")), "the alarm `safety`", lab.run("alarms", quiet=True))
