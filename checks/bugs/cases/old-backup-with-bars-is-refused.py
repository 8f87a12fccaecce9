"""Release 0.4.0 backs up a site in which a label with a bar keeps a device out of a template. The cluster is upgraded, takes a backup,
applies the site, and restores each backup. With --control the label has no bar."""

import os
import signal

from rig.case import CONTROL, ROUSE, skip_unless, until, verdict
from rig.lab import Lab

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
lab = Lab({"gateways.csv": "gateway\nh/gw\n",
           "devices.csv": "device,gateway,wake_period_s,on_demand,feeds\nh/a/s,h/gw,1,yes,x\nh/b/s,h/gw,1,yes,%s\n" % ("y" if CONTROL else "x|y"),
           "points.csv": "device,point,role,type\nh/a/s,v,sensor,number\nh/b/s,v,sensor,number\n",
           "rules/a.rules": 'bag {room}/notes for room in h/* where feeds = "x"\n'})
lab.program = os.environ["ROUSE_0_4_0"]
lab.start(gateway=False)
lab.commit('put h/a/notes ("saved")')
lab.must("backup", "old.backup")
lab.program = ROUSE
lab.kill("c1", signal.SIGTERM)
lab.coordinator(1)
until("the new cluster version", lambda: lab.call("GET", "/v1/status").get("cluster_version", 0) >= 5)
for step in ("backup upgraded.backup", "apply site", "restore upgraded.backup --yes", "restore old.backup --yes", "resume --yes",
             "backup restored.backup"):
    said = lab.run(*step.split(), "--patience", "120")
    if lab.code != 0:
        verdict(False, f"{step} succeeds", said)
verdict(lab.bag("h/a/notes") == [["saved"]], "the saved note", f"the notes are {lab.bag('h/a/notes')}")
