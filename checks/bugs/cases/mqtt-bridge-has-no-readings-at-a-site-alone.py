"""A hospital's line to the data centres is down, and its MQTT bridge is started, as after a power cut. It asks the hospital's own coordinator.
With --control the bridge is started before the line goes down.
"""

import json

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Node, Sites, site
from rig.mqtt import BROKER, Client, start_broker

files = site({"ward/fridge": ("ward/gw", ["temp,sensor,number,,,4"])}, "bag office/orders\n")
files["buildings.csv"] = "building,site,replicas\nward,north,1\n"
with Sites(files, ["", "north"], replicas=1) as c:
    start_broker()
    bridge = Node(c, "bridge", ["mqtt", BROKER, f"--server=http://127.0.0.1:{c.apis[1]}"])
    subscriber = Client("subscriber", "rouse/#")
    reading = lambda: json.loads(dict(subscriber.seen).get("rouse/readings/ward/fridge") or "{}").get("values", {}).get("temp")
    bridge.start()
    until("the first reading", lambda: reading() == 4)
    c.line(False)
    until("the site to be alone", lambda: any(b["out_of_reach"] for b in c.call("GET", "/v1/status", node=1)[1].get("buildings", [])))
    if not CONTROL:
        bridge.kill()
        bridge.start()
    c.sense("ward/fridge", "temp", 12)
    until("the site's API to have it", lambda: ["temp", 12] in [
        entry["tuple"] for entry in c.call("GET", "/v1/bags/ward/fridge", node=1)[1].get("entries", [])])
    good = within(45, lambda: reading() == 12)
    verdict(good,
            "the broker has 12, as the site's API does",
            f"{reading()}, and the status {dict(subscriber.seen)['rouse/status']}")
