"""Release 0.4.0 backs up a site whose aggregate has a template's variable in a string. The cluster is upgraded, applies the site,
and restores that backup. With --control the lab's name is written out."""

import os
import signal

from rig.case import CONTROL, ROUSE, skip_unless, until, verdict, within
from rig.lab import Lab, tables

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
lab = Lab(tables("h/lab/fan,h/gw,1,yes,yes\nh/tag-1,h/gw,1,yes,yes\n", "h/lab/fan,speed,actuator,number,0\nh/tag-1,at,sensor,string,outside\n", """
bag h/notes
rule air for lab in h/lab*
when
  if count of h/tag-* ("at", "%s") > 0
do
  put {lab}/fan ("speed", 80)
end
""" % ("h/lab" if CONTROL else "{lab}")))
lab.program = os.environ["ROUSE_0_4_0"]
lab.start()
lab.devices("h/lab/fan", "h/tag-1")
lab.commit('put h/notes ("saved")')
lab.must("backup", "old.backup")
lab.commit('put h/notes ("later")')
lab.program = ROUSE
lab.kill("c1", signal.SIGTERM)
lab.coordinator(1)
until("the new cluster version", lambda: lab.call("GET", "/v1/status").get("cluster_version", 0) >= 6)
lab.kill("gateway", signal.SIGTERM)
lab.gateway()
lab.must("apply", "site", "--patience", "120")
said = lab.run("restore", "old.backup", "--yes", "--patience", "120")
if "is of no use" in said:
    verdict(False, "the backup is restored", said)
lab.must("resume", "--yes", "--patience", "120")
lab.sample("h/tag-1 at h/lab")
counts = within(90, lambda: "80" in (lab.output("h/lab/fan") or ""))
verdict(counts and lab.bag("h/notes") == [["saved"]], "the saved note alone, and a count that starts the fan",
        f"the notes are {lab.bag('h/notes')}, and the fan did {lab.acts('h/lab/fan')}")
