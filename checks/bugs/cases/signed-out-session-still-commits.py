"""Ann signs in, and sends a transaction that waits for a token and then starts a fan. She signs out, and an admin revokes her too.
Then the token comes. With --control she does not sign out first.
"""

import threading

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab
from rig.provider import Provider

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,min,max,initial\nh/fan,speed,actuator,number,0,100,0\n",
    "rules/a.rules": "bag h/tokens\n",
})
lab.start()
lab.devices("h/fan")
session = Provider(lab.apis[1]).sign_in(lab.request, "ann")
as_ann = lambda path, body: lab.request("POST", path, body, session["secret"])[0]
outcome = lambda: lab.call("GET", "/v1/transactions?key=k").get("outcome")
order = {"key": "k", "lines": 'get h/tokens (_)\nput h/fan ("speed", 80)', "deadline_ms": 25000}
threading.Thread(target=as_ann, args=("/v1/transactions", order), daemon=True).start()
until("the transaction to wait", lambda: outcome() == "unknown")
if not CONTROL:
    need(as_ann("/v1/sign-out", {}) == 200, "the sign-out failed")
lab.run("token", "revoke", session["name"])
need(as_ann("/v1/transactions", order) == 401, "the session has not ended")
lab.txn("put h/tokens (1)", key="token")
until("the outcome", lambda: outcome() in ("committed", "aborted", "refused"))
ended = outcome()
within(5, lambda: ended != "committed" or lab.output("h/fan"))
verdict(ended != "committed", "a session that has ended changes nothing", f"its transaction {ended}, and the fan did {lab.acts('h/fan')}")
