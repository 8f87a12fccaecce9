"""A coordinator was once forced, and an image of its disk is made before the replacements join, as a careful operator would with the only copy.
The cluster is whole again, and the only token is taken. After a power cut that coordinator starts first, from the image: one outdated disk of
three. It must not serve alone. --control starts it with its present disk.
"""

import shutil
import signal
import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

files = site({"h/co2": ("h/gw", ["v,sensor,number,,,0"])}, 'bag h/tokens holds ("ventilation")\nbag h/taken\n')
with Cluster(files) as c:
    *lost, survivor = c.coordinators
    disk, image = c.folder / survivor.name, c.folder / "image"
    whole = lambda: all(n["up"] and n["safe_to_restart"] for n in c.get("/v1/status")["coordinators"])

    def take(who):
        body = {"key": who, "deadline_ms": 1000, "lines": f'get h/tokens ("ventilation")\nput h/taken ("{who}")'}
        limit = time.time() + 20
        while (answer := c.call("POST", "/v1/transactions", body, node=2))[0] != 200 and time.time() < limit:
            time.sleep(0.2)
        return answer[1].get("outcome") or answer[0]

    until("three replicas", whole)
    for node in c.coordinators:
        node.kill()
    for node in lost:
        shutil.rmtree(c.folder / node.name)
    survivor.start("--force-recovery")
    until("the forced recovery", lambda: c.call("GET", "/v1/bags/h/tokens")[0] == 200, 120)
    c.rouse("apply", "site", "--patience=60")
    c.rouse("resume", "--yes")
    survivor.kill(signal.SIGTERM)
    shutil.copytree(disk, image)
    c.start([survivor])
    c.start(lost)
    until("three replicas again", whole, 120)
    first = take("first")
    assert first == "committed", first

    for node in c.coordinators:
        node.kill()
    if not CONTROL:
        shutil.rmtree(disk)
        shutil.copytree(image, disk)
    c.start([survivor])
    second = take("second")
    c.start(lost)
    print("the outdated disk alone answered", second, flush=True)
    until("all three", lambda: all(n["up"] for n in c.get("/v1/status")["coordinators"]), 120)
    verdict(second != "committed" and ["first"] in c.bag("h/taken"),
            "the token is taken once, and every commit survives",
            f"first {first}, second {second}; with all up, h/taken is {c.bag('h/taken')}; exits {[n.process.poll() for n in c.coordinators]}")
