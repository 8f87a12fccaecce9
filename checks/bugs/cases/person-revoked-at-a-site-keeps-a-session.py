"""Ann has a session. A hospital's line goes down, and she signs in again, in the data centres. An admin at the hospital then revokes her, and the line
returns. With --control both sign-ins come before the line goes down.
"""

from functools import partial

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Sites, site
from rig.provider import Provider

files = site({"ward/fan": ("ward/gw", ["speed,actuator,number,0,100,0"])}, "bag office/orders\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    provider = Provider(c.apis[0])
    sign_in = lambda: provider.sign_in(partial(c.call, node=0, timeout=30), "ann")
    alone = lambda node: any(b["out_of_reach"] for b in c.get("/v1/status", node=node)["buildings"])
    works = lambda session: c.call("GET", "/v1/me", token=session["secret"], node=0)[0] != 401
    first, second = sign_in(), CONTROL and sign_in()
    c.line(False)
    until("the site to be alone", lambda: alone(0) and alone(1))
    second = second or sign_in()
    print(c.rouse("token", "revoke", first["name"], f"--server=http://127.0.0.1:{c.apis[1]}", check=False))
    c.line(True)
    until("the revocation to reach the data centres", lambda: not alone(0) and not alone(1) and not works(first))
    within(20, lambda: not works(second))
    status, answer = c.call("POST", "/v1/transactions", {"key": "k", "lines": 'put ward/fan ("speed", 80)'}, token=second["secret"], node=1)
    verdict(not works(second) and status != 200,
            "once the line is back, all of Ann's sessions have ended",
            f"at the hospital that revoked her, her second session's command has {status} {answer.get('outcome') or answer.get('error')}")
