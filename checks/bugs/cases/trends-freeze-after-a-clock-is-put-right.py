"""Readings taken after clocks that were two minutes fast are put right show in the trend. With --control the clocks are always right."""

import time

from rig.case import CONTROL, moment, until, verdict
from rig.cluster import Cluster, site

c = Cluster(site({"b1/r/co2": ("b1/g", ["v,sensor,number,,,0"])}, "bag b1/s\n"), coordinators=1, clocks=True)
with c:
    node = c.coordinators[0]
    c.set_clock(node, 0 if CONTROL else 120)
    is_fast = lambda: moment(c.commit('put b1/s ("a", 0)')["decided"]) > time.time() + 60
    until("the wrong clock", lambda: CONTROL or is_fast())
    for value in (400, 500, 600, 700):
        c.sense("b1/r/co2", "v", value)
        until("the reading", lambda: c.bag("b1/r/co2") == [["v", value]])
        c.set_clock(node, 0)
        time.sleep(3)
    page = c.get("/v1/trends", name="b1/r/co2.v", since=time.strftime("%FT%TZ", time.gmtime(time.time() - 900)))
    values = [r["value"] for r in page["series"][0]["rows"]]
    verdict(page["incomplete"] or {500, 600, 700} <= set(values),
            "the trend has 500, 600 and 700, which were read under a right clock, or says that it is incomplete",
            f"{values}, incomplete: {page['incomplete']}")
