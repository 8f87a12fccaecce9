"""A site's line is down, so `restore` cannot succeed. It must not leave the other buildings paused. With --control there is no restore."""

from rig.case import CONTROL, until, verdict
from rig.cluster import Sites, site

files = site({"d/fan": ("d/gw", ["speed,actuator,number,,,0"])}, "bag n/notes\n") | {"buildings.csv": "building,site,replicas\nn,north,1\n"}
with Sites(files, ["", "north"], replicas=1) as c:
    c.rouse("backup", "saved", "--patience=60")
    c.line(False)
    until("the cut to show", lambda: any(building.get("out_of_reach") for building in c.buildings()))
    said = CONTROL or c.rouse("restore", "saved", "--yes", check=False)
    answer = c.txn('put d/fan ("speed", 80)', priority="safety", patience=5, deadline_ms=20000)
    verdict(answer.get("outcome") == "committed", "d goes on serving", f"{answer} after {said}")
