"""The status does not call a coordinator safe to restart while it carries all traffic between the other two.

The link between coordinators 1 and 2 is cut, so they talk through 3. The operator checks the status, and stops 3 if that is safe.
--control leaves the link up.
"""

import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

FILES = site({"h/fan": ("h/gw", ["speed,actuator,number,,,0"])}, "bag h/log\n")

with Cluster(FILES, wired=lambda a, b: {a, b} == {"coordinator-1", "coordinator-2"}) as c:
    until("a whole cluster", lambda: all(node["safe_to_restart"] for node in c.get("/v1/status")["coordinators"]))
    if not CONTROL:
        c.line(False)
    time.sleep(20)  # Time for the status to notice.
    c.commit("put h/log (1)")
    status, expected = c.get("/v1/status"), "coordinator-3 is not called safe, or else the building serves without it"
    if not status["coordinators"][2]["safe_to_restart"]:
        verdict(not CONTROL, expected, "it is not called safe")
    c.coordinators[2].kill(signal.SIGTERM)
    answer = c.txn("put h/log (2)", patience=30)
    verdict(answer.get("outcome") == "committed", expected, f"it was called safe; after SIGTERM: {answer.get('outcome') or answer.get('message')}")
