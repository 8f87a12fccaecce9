"""A coordinator starts again after a building with one replica has moved to it.

The building is moved to a site in buildings.csv, and the site's coordinator is then stopped with SIGTERM and started.
With --control the building is at the site from the beginning.
"""

import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

AT_THE_SITE = {"buildings.csv": "building,site,replicas\nclinic,north,1\n"}

files = site({"office/room/co2": ("office/gw", ["v,sensor,number,,,0"])}, "bag clinic/orders\n")
with Cluster({**files, **(AT_THE_SITE if CONTROL else {})}, coordinators=4, replicas=3, places=["", "", "", "north"]) as c:
    node = c.coordinators[3]
    c.commit('put clinic/orders ("filter")')
    c.write(AT_THE_SITE)
    c.rouse("apply", "site")
    until("the move", lambda: c.leader("clinic") is node and "moving" not in c.rouse("status", check=False)[1])
    time.sleep(3)
    node.kill(signal.SIGTERM)
    node.start()
    until("a start or a stop", lambda: node.process.poll() is not None or c.call("GET", "/v1/bags/clinic/orders")[1].get("size") == 1)
    errors = [line for line in (c.folder / f"{node.name}.log").read_text().splitlines() if "Exception" in line]
    verdict(node.process.poll() is None, "the coordinator starts again, and the building serves its tuple",
            f"its exit code is {node.process.poll()}, and its last error {errors[-1:]}")
