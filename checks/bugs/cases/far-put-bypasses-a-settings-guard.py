"""A put to a setpoint at another site needs a reason and a value in range, as at one site. --control keeps both buildings at one site."""

import json

from rig.case import CONTROL, until, verdict
from rig.cluster import Sites, site

files = site({"office/fan": ("office/gw", ["speed,actuator,number,,,0"])}, 'bag office/log\nsetpoint clinic/cooling holds 21 in 18..24 "C"\n')
if not CONTROL:
    files["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    value = lambda: next(t[0] for t in c.bag("clinic/cooling") if len(t) == 1)
    assert value() == 21

    def change(to, **more):
        answer = c.txn(f'put office/log ({to})\nput clinic/cooling ("value", {to})', **more)
        if answer["outcome"] != "committed":
            return answer["outcome"], answer["detail"]
        states = lambda: [p["state"] for p in c.get("/v1/transactions", key=answer["key"])["parts"]]
        until("its delivery", lambda: "pending" not in states())
        return "committed", states()

    unexplained = change(23)
    audit = [r for r in c.get("/v1/audit", building="clinic")["records"] if "23" in json.dumps(r.get("decision", {}).get("ops"))]
    outside = change(99, why="a test")
    verdict(value() == 21 and outside != ("committed", ["applied"]),
            "a change with no reason aborts, and so does one outside 18..24; the setpoint stays 21",
            f"23 with no reason: {unexplained}, with {len(audit)} records in the clinic's audit; 99: {outside}; the setpoint is {value()}")
