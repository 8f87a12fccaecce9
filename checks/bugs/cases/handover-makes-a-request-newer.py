"""A leader that is told to stop keeps new requests waiting for 3 s, while an earlier one is on the radio. A `safety` rule shuts the gas
meanwhile. A follower then stalls for a second, which delays the handover. A request from before the leak must not open the gas.

--other stalls the other follower, since either may be the successor. --control does not stop the leader.
"""

import http.client
import json
import signal
import threading
import time

from rig.case import CONTROL, moment, sleep_until, until, variant, verdict
from rig.cluster import Cluster, site

OUTPUT = ["v,actuator,number,,,0"]
files = site({"a/leak": ("a/gw", ["v,sensor,number,,,0"]), "a/gas": ("a/gw", OUTPUT), "a/lamp": ("a/dark", OUTPUT)},
             'rule shut\npriority safety\nwhen\nrd a/leak ("v", 1)\ndo\nput a/gas ("v", -1)\nend\n')
files["devices.csv"] = files["devices.csv"].replace("on_demand", "on_demand,mains").replace("yes", "yes,yes")


def commits(field, name):
    return [moment(row["decided"]) for row in c.history("a") if row.get(field) == name and row["outcome"] == "committed"]


with Cluster(files) as c:
    leader = c.leader("a")
    stalled, asked = sorted((n for n, node in enumerate(c.coordinators) if node != leader), reverse=variant("other"))
    client = http.client.HTTPConnection("127.0.0.1", c.apis[asked], timeout=120)
    client.connect()
    c.devices["a/dark"].kill()
    on_the_radio = {"key": "lamp", "lines": 'put a/lamp ("v", 1)', "deadline_ms": 10000}
    threading.Thread(target=c.call, args=("POST", "/v1/transactions", on_the_radio, asked), daemon=True).start()
    until("the lamp's request to run", lambda: c.call("GET", "/v1/transactions", node=asked, key="lamp")[0] in (200, 202))
    stopped = time.time()
    if not CONTROL:
        leader.process.send_signal(signal.SIGTERM)
    time.sleep(0.5)
    client.request("POST", "/v1/transactions", json.dumps({"key": "older", "lines": 'put a/gas ("v", 1)', "deadline_ms": 20000}),
                   {"Authorization": f"Bearer {c.token}"})
    c.call("GET", "/v1/status", node=asked)
    time.sleep(1.3)
    c.sense("a/leak", "v", 1)
    sleep_until(stopped + 2.9)
    c.coordinators[stalled].process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    c.coordinators[stalled].process.send_signal(signal.SIGCONT)
    answer = client.getresponse().read().decode()
    shut = until("the firing", lambda: commits("rule", "shut"))[0]
    verdict(all(at < shut for at in commits("key", "older")), "the older request does not commit after the rule", f"{c.acts('a/gas')}; {answer}")
