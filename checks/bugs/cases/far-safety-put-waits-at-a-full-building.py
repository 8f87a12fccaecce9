"""A `safety` put from another site has room in a building whose bags are full, as a local one has.

--control leaves the bags with room.
"""

from rig.case import CONTROL, verdict, within
from rig.cluster import Cluster, site

files = site({"ward/room/co2": ("ward/gw", ["v,sensor,number,,,0"])}, "bag office/sent\nbag ward/news\nbag ward/pile\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"
with Cluster(files, coordinators=2, replicas=1, places=["", "north"]) as c:
    for count in () if CONTROL else (1000, 20, 1):
        lines = "\n".join([f"put ward/pile ({', '.join(['1.5'] * 32)})"] * count)
        while c.txn(lines)["outcome"] == "committed":
            pass
    while not CONTROL and c.txn("put ward/pile (1)")["outcome"] == "committed":
        pass
    local = c.txn('put ward/news ("fire here")', priority="safety")
    far = c.txn('put office/sent ("fire")\nput ward/news ("fire next door")', priority="safety")
    assert local["outcome"] == far["outcome"] == "committed", (local, far)
    within(25, lambda: len(c.bag("ward/news")) == 2)
    news = c.bag("ward/news")
    verdict(len(news) == 2,
            "with the line up, both committed safety puts are in ward/news within 25 s",
            f"{news}; {c.rouse('alarms', check=False)[1].strip()}")
