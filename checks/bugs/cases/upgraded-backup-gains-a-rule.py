"""In release 0.4.0, a label with a bar keeps a room out of a rule's template. The cluster is upgraded, and takes a backup before any
apply. A new cluster restores it. The room must still have no such rule. With --control the label has no bar."""

import os
import signal

from rig.case import CONTROL, ROUSE, skip_unless, until, verdict, within
from rig.lab import Lab

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
lab = Lab({"gateways.csv": "gateway\nh/gw\n",
           "devices.csv": "device,gateway,wake_period_s,on_demand,feeds\nh/a/s,h/gw,1,yes,x\nh/b/s,h/gw,1,yes,%s\n" % ("y" if CONTROL else "x|y"),
           "points.csv": "device,point,role,type\nh/a/s,v,sensor,number\nh/b/s,v,sensor,number\n",
           "rules/a.rules": 'bag h/go\nbag h/a/notes\nbag h/b/notes\n'
                            'rule note for room in h/* where feeds = "x"\nwhen\n  rd h/go (1)\ndo\n  put {room}/notes (1)\nend\n'})
lab.program = os.environ["ROUSE_0_4_0"]
lab.start(gateway=False)
lab.program = ROUSE
lab.kill("c1", signal.SIGTERM)
lab.coordinator(1)
until("the new cluster version", lambda: lab.call("GET", "/v1/status").get("cluster_version", 0) >= 6)
lab.must("backup", "saved", "--patience", "120")
lab.wipe(1)
lab.coordinator(1)
for step in ("restore saved --yes", "resume --yes"):
    lab.must(*step.split(), "--patience", "120")
lab.commit("put h/go (1)")
until("the rule of h/a", lambda: lab.bag("h/a/notes"))
notes = within(5, lambda: lab.bag("h/b/notes"))
verdict(not notes, "no rule for h/b, as before the backup", f"its notes are {notes}")
