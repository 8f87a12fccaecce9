"""Release 0.4.0 logs a reading while its clock is a month ahead. The clock is put right, and the coordinator is upgraded. The trend
must have the reading, or say that it is incomplete. With --control the clock is always right."""

import os
import signal
import time

from rig.case import CONTROL, ROUSE, moment, skip_unless, until, verdict
from rig.cluster import Cluster
from rig.records import FILES, SINCE

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")
with Cluster(FILES, coordinators=1, clocks=True, program=os.environ["ROUSE_0_4_0"]) as c:
    node = c.coordinators[0]
    for ahead, value in ((0 if CONTROL else 30 * 86400, 400), (0, 500)):
        c.set_clock(node, ahead)
        until("the clock", lambda: abs(moment(c.commit("put b/orders (1)")["decided"]) - time.time() - ahead) < 3600)
        c.sense("b/room/co2", "ppm", value)
        until("the reading", lambda: c.bag("b/room/co2") == [["ppm", value]])
    node.kill(signal.SIGTERM)
    c.program = ROUSE
    c.start([node])
    until("the new cluster version", lambda: c.get("/v1/status").get("cluster_version", 0) >= 6)
    page = c.get("/v1/trends", name="b/room/co2.ppm", since=SINCE)
    values = [row.get("value") for row in page["series"][0]["rows"]]
    verdict(page["incomplete"] or {400, 500} <= set(values), "400 and 500, or an incomplete trend", f"{values}, incomplete: {page['incomplete']}")
