"""A request to open the gas reaches a coordinator that is cut off from the others. A safety put then shuts the gas at the leader.
The gas must stay shut when the link is mended and that coordinator sends it on.

With --client the link stays cut, and the command line sends the request again to the next coordinator.
With --control there is no put, and the gas must open."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig.case import CONTROL, staged, until, variant, verdict, within
from rig.cluster import Cluster, site
from rig.wires import Wire

CLIENT = variant("client")
OPEN = 'put h/gas ("open", true)'

with Cluster(site({"h/gas": ("h/gw", ["open,actuator,boolean,,,false"])}, "bag h/notes\n"), wired=lambda a, b: a.startswith("coordinator")) as c:
    leader = c.coordinators.index(c.leader("h"))
    other = (leader + 1) % 3
    wires = [wire for ends, wire in c.wires.items() if c.coordinators[other].name in ends]
    door = Wire(c.apis[other])
    post = lambda node, key, lines, **more: c.call("POST", "/v1/transactions", {"key": key, "lines": lines, **more}, node=node)[1]
    until("the other coordinator", lambda: post(other, "first", "put h/notes (1)").get("outcome"))

    def shut():
        staged(post(leader, "shut", 'put h/gas ("open", false)', priority="safety").get("outcome") == "committed", "the safety put failed")

    def ask():
        if CLIENT:
            return c.rouse("txn", OPEN, "--patience=30", "--server=" + ",".join(f"http://127.0.0.1:{port}" for port in (door.port, c.apis[leader])), check=False)
        return post(other, "open", OPEN)

    for wire in wires:
        wire.stall(True)
    answer = ThreadPoolExecutor().submit(ask)
    staged(not CLIENT or within(60, lambda: door.ends or answer.done()) and not answer.done(), "the command did not ask the cut-off coordinator")
    time.sleep(1)
    if not CONTROL:
        shut()
    if CLIENT:
        answer.result()
    for wire in wires:
        wire.stall(False)
    is_open = lambda: "true" in str(c.acts("h/gas")[-1:])
    committed = "committed" in str(answer.result())
    staged(committed or "latched" in str(answer.result()), f"the request got {answer.result()}")
    within(20 if committed else 2, is_open)
    verdict(is_open() == CONTROL, "the gas opens only if it is not latched", f"{c.acts('h/gas')} {answer.result()}")
