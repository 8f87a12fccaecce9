"""Puts from one building to a bag at another site arrive in commit order.

While the line is down, the office sends ("peak", true). When it returns, an `across sites` transaction sends ("peak", false). The clinic
keeps the latest with the rule from sites.md. --control sends the second without `across sites`.
"""

from rig.case import CONTROL, until, verdict
from rig.cluster import Sites, site

RULES = """bag office/log
bag clinic/news
bag clinic/heard
bag clinic/tariff holds ("peak", false)
rule hear-tariff
when
  get clinic/news ("peak", ?peak)
do
  set clinic/tariff ("peak", ?peak)
  put clinic/heard (?peak)
end
"""

files = site({"office/fan": ("office/gw", ["speed,actuator,number,,,0"])}, RULES)
files["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"
first = "" if CONTROL else "across sites\n"
with Sites(files, ["", "north"], replicas=1) as c:
    assert c.bag("clinic/news") == []
    c.line(False)
    until("the site to be out of reach", lambda: any(b["out_of_reach"] for b in c.buildings()))
    for _ in range(300):
        c.commit('put office/log (1)\nput clinic/news ("peak", true)')
    c.line(True)
    until("the last put to commit", lambda: c.txn(first + 'put office/log (2)\nput clinic/news ("peak", false)')["outcome"] == "committed")
    heard = until("all to arrive", lambda: len(h := c.bag("clinic/heard")) == 301 and h)
    verdict(heard[-1] == [False],
            "the put that was requested after 300 others had been answered arrives 301st, and the tariff ends as false",
            f"it arrived as number {heard.index([False]) + 1}, and the tariff is {c.bag('clinic/tariff')}")
