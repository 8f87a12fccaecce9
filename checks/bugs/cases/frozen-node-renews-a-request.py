"""A request to open the gas lies unread at a frozen coordinator, while a safety put shuts the gas through another. The request is older
than the put, so the gas must stay shut. With --control the coordinator is not frozen."""

import http.client
import json
import signal
import time

from rig.case import CONTROL, sleep_until, until, verdict
from rig.cluster import Cluster, site

with Cluster(site({"h/gas": ("h/gw", ["open,actuator,boolean,,,false"])}, "bag h/notes\n")) as c:
    c.commit('put h/gas ("open", false)', deadline_ms=20000)
    leader = c.coordinators.index(c.leader("h"))
    other = (leader + 1) % 3

    def commits(node, lines, **fields):
        body = {"key": str(time.time_ns()), "lines": lines, **fields}
        return c.call("POST", "/v1/transactions", body, node=node)[1].get("outcome") == "committed"

    until("the follower to serve", lambda: commits(other, "put h/notes (1)"))
    connection = http.client.HTTPConnection("127.0.0.1", c.apis[other], timeout=120)
    frozen = c.coordinators[other].process
    if not CONTROL:
        frozen.send_signal(signal.SIGSTOP)
    thaw = time.time() + 3
    try:
        connection.request("POST", "/v1/transactions", json.dumps({"key": "old", "lines": 'put h/gas ("open", true)', "deadline_ms": 20000}),
                           {"Authorization": f"Bearer {c.token}", "Content-Type": "application/json"})
        answer = connection.getresponse().read() if CONTROL else None
        until("the safety put", lambda: commits(leader, 'put h/gas ("open", false)', priority="safety"))
        sleep_until(thaw)
    finally:
        frozen.send_signal(signal.SIGCONT)
    answer = answer or connection.getresponse().read()
    gas = str(c.bag("h/gas")).lower()
    verdict("true" not in gas if CONTROL else json.loads(answer).get("outcome") != "committed", "the gas stays shut", f"{gas} after {answer}")
