"""A hospital's line to the data centres is down, and its BACnet server is started, as after a power cut. It asks the hospital's own coordinator.
With --control the server is started before the line goes down.
"""

from rig.bacnet import AI, FLAGS, FrontEnd, served
from rig.case import CONTROL, until, verdict, within
from rig.cluster import Node, Sites, site

files = site({"ward/fridge": ("ward/gw", ["temp,sensor,number,,,4"])}, "bag office/orders\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    front_end = FrontEnd()
    server = Node(c, "server", ["bacnet", "--device=9001", f"--bacnet-listen={front_end.server}", "--building=ward",
                                f"--server=http://127.0.0.1:{c.apis[1]}"])
    server.start()
    until("the objects", (c.folder / "bacnet-objects.csv").exists)
    fridge = until("the fridge's object", lambda: served(AI, "ward/fridge temp"))
    until("the first reading", lambda: front_end.read(fridge) == 4)
    c.line(False)
    until("the site to be alone", lambda: any(b["out_of_reach"] for b in c.call("GET", "/v1/status", node=1)[1].get("buildings", [])))
    if not CONTROL:
        server.kill()
        server.start()
    c.sense("ward/fridge", "temp", 12)
    until("the site's API to have it", lambda: ["temp", 12] in [
        entry["tuple"] for entry in c.call("GET", "/v1/bags/ward/fridge", node=1)[1].get("entries", [])])
    good = within(45, lambda: front_end.read(fridge) == 12 and front_end.read(fridge, FLAGS) == 0)
    verdict(good,
            "the front end reads 12, as the site's API does",
            front_end.read(fridge) or "no answer")
