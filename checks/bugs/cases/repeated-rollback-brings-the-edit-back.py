"""A site's line is down, so `rollback` exits with 1 and says to try again. Running it again must not bring the bad edit back.
With --control it is run once.
"""

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Sites, site

rules = lambda speed: ('bag d/mode holds (1)\nbag n/notes\n'
                       f'rule go; when; rd d/mode (1); do; put d/fan ("speed", {speed}); end\n'
                       f'rule note; when; get n/notes (0); do; put n/notes ({speed}); end\n')
files = site({"d/fan": ("d/gw", ["speed,actuator,number,,,0"])}, rules(10)) | {"buildings.csv": "building,site,replicas\nn,north,1\n"}
with Sites(files, ["", "north"], replicas=1) as c:
    runs_at = lambda speed: any(str(speed) in act for _, act in c.acts("d/fan")[-1:])
    c.write({"rules/site.rules": rules(99)})
    c.rouse("apply", "site")
    until("the bad edit", lambda: runs_at(99))
    c.line(False)
    said = [c.rouse("rollback", check=False)]
    until("the rollback", lambda: runs_at(10))
    if not CONTROL:
        said.append(c.rouse("rollback", check=False))
    verdict(not within(5, lambda: runs_at(99)), "the fan stays at 10", f"{c.acts('d/fan')[-1][1]} after {said}")
