"""A lost cluster is restored from a backup, which has no history or trends. A replay that reaches back before that must play the rest, and say
that it may not be all. With --control it begins after the restore, and is whole.
"""

from datetime import datetime, timezone

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables


def site(level):
    return tables("h/panel,h/gw,1,yes,yes\n", "h/panel,temp,sensor,number,4\n",
                  f"bag h/calls\nbag h/log\nrule note; when; get h/calls (_); do; put h/log ({level}); end\n")


lab = Lab(site(10))
lab.start(gateway=False)
lab.must("backup", "campus.backup")
lab.wipe(1)
lab.coordinator(1)
lab.must("restore", "campus.backup", "--patience", "150")
lab.must("resume", "--yes")
since = datetime.now(timezone.utc).isoformat().replace("+00:00", "Z") if CONTROL else "1h"
lab.commit("put h/calls (1)")
until("the rule", lambda: lab.bag("h/log"))
lab.write(site(90), "edit")
said = lab.run("replay", "edit", "--since", since)
verdict("1 difference" in said and ("may not be all" in said) != CONTROL, "a difference, and a word of any time that is missing", " ".join(said.split()))
