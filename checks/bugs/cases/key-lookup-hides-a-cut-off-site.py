"""Looking up a key that was used in two buildings gets 409 or 503, and never just one of its outcomes.

The key aborts in the data centres and commits at a site. Then the site's line is cut. --control cuts nothing.
"""

import time

from rig.case import CONTROL, verdict
from rig.cluster import Sites, site

files = site({"office/room/co2": ("office/gw", ["v,sensor,number,,,0"])}, "bag office/orders\nbag ward/orders\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    assert c.txn('get office/orders ("none")', key="order-17", deadline_ms=500)["outcome"] == "aborted"
    c.commit('put ward/orders ("filter")', key="order-17")
    look = lambda node: c.call("GET", "/v1/transactions", key="order-17", node=node)
    assert look(0)[0] == 409
    c.line(CONTROL)
    time.sleep(8)
    answers = [look(0), look(1)]
    verdict(not any(status == 200 and not body.get("missing") for status, body in answers),
            "409 or 503 at both coordinators, or an answer that names the building which could not be asked",
            [(status, body.get("outcome") or body.get("error")) for status, body in answers])
