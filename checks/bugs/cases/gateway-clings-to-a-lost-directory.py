"""Every coordinator goes back to a disk from before a building left its site. That site still works once its line is down.

Its gateway knows of the move, which the cluster has lost. --control makes no move.
"""
import shutil

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

FILES = site({"clinic/fan": ("clinic/gw", ["speed,actuator,number,0,100,0"])}, "bag office/notes\n")
FILES["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"

with Cluster(FILES, coordinators=2, replicas=1, places=["", "north"], wired=lambda a, b: "coordinator-1" in (a, b)) as c:
    gateway = c.gateways["clinic/gw"]
    kept = lambda: [file.read_bytes() for file in (c.folder / gateway.name).rglob("directory-*") if not file.suffix]
    c.commit('put clinic/fan ("speed", 1)', deadline_ms=20000)
    for node in c.coordinators:
        node.kill()
        shutil.copytree(c.folder / node.name, c.folder / "images" / node.name)
    if not CONTROL:
        c.start(c.coordinators)
        c.write({"buildings.csv": "building,site,replicas\nclinic,,1\n"})
        c.rouse("apply", "site", "--patience=60")
        until("the move", lambda: c.leader("clinic") is c.coordinators[0] and "moving" not in c.rouse("status", check=False)[1])
        c.commit('put clinic/fan ("speed", 2)', deadline_ms=20000)
    gateway.kill()
    lost = kept()
    for node in c.coordinators:
        node.kill()
        shutil.rmtree(c.folder / node.name)
        shutil.copytree(c.folder / "images" / node.name, c.folder / node.name)

    c.start(c.coordinators)
    c.rouse("pause", "clinic", "--why=old disks", "--patience=60")
    c.start([gateway])
    c.rouse("resume", "--yes", "--patience=60")
    c.commit('put clinic/fan ("speed", 3)', deadline_ms=20000)
    within(30, lambda: CONTROL or kept() != lost)
    c.line(False)
    until("the site to be alone", lambda: any(b["out_of_reach"] for b in c.get("/v1/status", node=1)["buildings"]))

    def refusal():
        status, answer = c.call("GET", "/v1/bags/clinic/fan", node=1)
        return status != 200 and answer

    within(5, refusal)
    verdict(within(20, lambda: not refusal()), "the site serves its building", refusal() or "it does")
