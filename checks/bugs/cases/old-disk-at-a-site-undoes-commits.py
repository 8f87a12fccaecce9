"""One coordinator with an outdated disk does not serve alone a building that has since grown to three replicas at its site.

A site begins with one coordinator, and gains two. The building's only token is taken. After a power cut of everything, the site's first
machine starts first, from an image that was made before the site grew. --control starts it with its present disk.
"""

import shutil
import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

files = site({"office/room/co2": ("office/gw", ["v,sensor,number,,,0"])}, 'bag clinic/tokens holds ("ventilation")\nbag clinic/taken\n')
files["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"
c = Cluster(files, coordinators=4, replicas=1, places=["", "north", "north", "north"])
north, new = c.coordinators[1], c.coordinators[2:]
tables = {file: file.read_text() for file in c.folder.glob("*.csv")}
for file, text in tables.items():
    file.write_text("".join(text.splitlines(True)[:3]))
del c.coordinators[2:]
with c:
    disk, image = c.folder / north.name, c.folder / "image"

    def take(who):
        body = {"key": who, "deadline_ms": 1000, "lines": f'get clinic/tokens ("ventilation")\nput clinic/taken ("{who}")'}
        limit = time.time() + 20
        while (answer := c.call("POST", "/v1/transactions", body, node=1))[0] != 200 and time.time() < limit:
            time.sleep(0.2)
        return answer[1].get("outcome") or answer[0], [op["id"] for op in answer[1].get("ops", [])[:1]]

    assert c.bag("clinic/tokens") == [["ventilation"]]
    north.kill(signal.SIGTERM)
    shutil.copytree(disk, image)
    for file, text in tables.items():
        file.write_text(text)
    c.coordinators += new
    c.start([north, *new])
    time.sleep(3)
    for node in new:
        c.rouse("member", "add", node.name)
    at_north = lambda: [n for n in c.get("/v1/status")["coordinators"] if n["site"] == "north" and n["up"]]
    until("three coordinators at the site", lambda: len(at_north()) == 3)
    c.write({"buildings.csv": "building,site,replicas\nclinic,north,3\n"})
    c.rouse("apply", "site")
    until("three replicas", lambda: all(n["replicas"] == 1 and n["safe_to_restart"] for n in at_north()))
    first = take("first")
    assert first[0] == "committed", first

    for node in c.coordinators:
        node.kill()
    if not CONTROL:
        shutil.rmtree(disk)
        shutil.copytree(image, disk)
    c.start([north])
    second = take("second")
    c.start([node for node in c.coordinators if node is not north])
    until("every coordinator", lambda: all(n["up"] for n in c.get("/v1/status")["coordinators"]))
    taken = [[e["tuple"] for e in c.get("/v1/bags/clinic/taken", node=n)["entries"]] for n in range(4)]
    verdict(second[0] != "committed" and taken == [[["first"]]] * 4,
            "the token is taken once, and every commit survives",
            f"first {first}, second {second}; with all up, the four coordinators show clinic/taken as {taken}")
