"""A site's only coordinator, on a disk from before its building moved away, takes no token twice while a gateway can tell it.

The building moves to the data centre, where its only token is taken. The site then loses its line and its power, and its
coordinator comes back on the earlier disk. --control leaves the building at the site, which must then serve it.
"""
import shutil

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

FILES = site({"clinic/fan": ("clinic/gw", ["speed,actuator,number,0,100,0"])}, 'bag clinic/tokens holds ("t")\n')
TAKE = 'get clinic/tokens ("t")'

with Cluster(FILES, coordinators=2, replicas=1, places=["", "north"], wired=lambda a, b: "coordinator-1" in (a, b)) as c:
    centre, lone = c.coordinators
    gateway = c.gateways["clinic/gw"]

    def move(place, host, speed):
        c.write({"buildings.csv": f"building,site,replicas\nclinic,{place},1\n"})
        c.rouse("apply", "site", "--patience=60")
        until("the move", lambda: c.leader("clinic") is host and "moving" not in c.rouse("status", check=False)[1])
        c.commit(f'put clinic/fan ("speed", {speed})', deadline_ms=20000)

    move("north", lone, 5)
    lone.kill()
    shutil.copytree(c.folder / lone.name, c.folder / "image")
    if not CONTROL:
        c.start([lone])
        move("", centre, 6)
        c.commit(TAKE)
        lone.kill()
    gateway.kill()
    c.line(False)
    shutil.rmtree(c.folder / lone.name)
    shutil.copytree(c.folder / "image", c.folder / lone.name)
    c.start([gateway])
    c.start([lone])

    taken = within(60 if CONTROL else 12, lambda: c.call(
        "POST", "/v1/transactions", {"key": "again", "lines": TAKE}, node=1)[1].get("outcome") == "committed")
    verdict(taken == CONTROL, "the token is taken just once", f"the site {'took' if taken else 'did not take'} it")
