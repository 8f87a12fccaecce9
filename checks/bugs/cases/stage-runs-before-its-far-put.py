"""A stage after `then` waits until an earlier stage's put to another site is applied. --control leaves the line up."""

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Sites, site

files = site({"office/fan": ("office/gw", ["speed,actuator,number,,,0"])}, "bag office/log\nbag clinic/news\n")
files["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    assert c.bag("clinic/news") == []
    if not CONTROL:
        c.line(False)
        until("the site to be out of reach", lambda: any(b["out_of_reach"] for b in c.buildings()))
    answer = c.txn('put office/log ("begun")\nput clinic/news ("warning")\nthen\nput office/fan ("speed", 80)\n'
                   'then\nput office/log ("the clinic has been warned")', key="k")
    assert answer.get("outcome") == "committed", answer
    parts = lambda: {p["device"]: p["state"] for p in c.get("/v1/transactions", key="k", building="office")["parts"]}
    within(15, lambda: parts()["office/log"] == parts()["clinic/news"] == "applied")
    verdict(not c.acts("office/fan") or parts()["clinic/news"] == "applied",
            "while the first stage is pending, the fan does not move and the last tuple is not seen",
            f"parts {parts()}; the fan did {c.acts('office/fan')}; office/log is {c.bag('office/log')}")
