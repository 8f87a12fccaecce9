"""Each new cluster on old credentials numbers a device's parts above the last, though every data folder is emptied in between.

A recorded command could otherwise move the device. --control keeps the gateway's data folder.
"""
import shutil

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

with Cluster(site({"h/fan": ("h/gw", ["speed,actuator,number,,,0"])}, ""), coordinators=1) as c:
    c.token = (c.folder / "credentials/client/token").read_text().strip()
    nodes = [*c.coordinators, *c.gateways.values(), *c.devices.values()]

    def first_command():
        return int(c.commit('put h/fan ("speed", 1)', deadline_ms=20000)["ops"][0]["id"])

    before = first_command()
    for node in nodes:
        node.kill()
    for folder in ["coordinator-1", "flash-0"] + ([] if CONTROL else ["gateway-0"]):
        shutil.rmtree(c.folder / folder)
    c.start(nodes)
    c.rouse("apply", "site", "--patience=120")
    until("the fan to join", lambda: any(building.get("joined") for building in c.buildings()))
    after = first_command()
    verdict(after > before, "the new cluster's first command has a higher id", f"{before}, and then {after}")
