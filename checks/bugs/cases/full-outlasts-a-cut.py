"""A building is full when its line is cut, and is then emptied. The other site must not go on aborting its puts there for the whole cut.

--control leaves the line up.
"""

from functools import partial

from rig.api import transact
from rig.case import CONTROL, need, until, verdict, within
from rig.cluster import Sites, site

files = site({"ward/room/co2": ("ward/gw", ["v,sensor,number,,,0"])}, "bag office/sent\nbag ward/news\nbag ward/pile\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"


def rows(verb, count):
    return "\n".join([f"{verb} ward/pile ({', '.join(['1.5'] * 32)})"] * count)


def send():
    return c.txn(f'put office/sent (1)\nput ward/news ("{"x" * 4000}")')


def is_full(answer):
    return "are full" in str(answer.get("detail"))


with Sites(files, ["", "north"], replicas=1) as c:
    for lines in rows("put", 1000), rows("put", 20), rows("put", 1), "put ward/pile (1)":
        until("the ward to be full", lambda: is_full(c.txn(lines, deadline_ms=25000)))
    until("the office to know that", lambda: is_full(send()))
    c.line(up=CONTROL)
    emptied = transact(partial(c.call, node=1), rows("get", 1000), deadline_ms=25000)
    need(emptied.get("outcome") == "committed", emptied)
    verdict(within(40, lambda: send().get("outcome") == "committed"), "the office's puts commit again", send().get("detail") or "they do")
