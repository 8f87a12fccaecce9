"""A `momentary` command is given once: neither the end of a hold nor a power cut at the device gives it again.

A door is released once. A lockdown then holds it shut for 2 s, and later its power is cut. --control never releases the door.
"""

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

files = site({"h/door": ("h/gw", [])}, "bag h/log\n")
files["points.csv"] = "device,point,role,type,initial,momentary\nh/door,release,actuator,boolean,false,yes\n"
with Cluster(files, coordinators=1) as c:
    def apply(lines, **more):
        answer = c.txn(lines, **more)
        assert answer.get("outcome") == "committed", answer
        until("its part", lambda: all(p["state"] == "applied" for p in c.get("/v1/transactions", key=answer["key"])["parts"]))

    def releases():
        locks = sum(line["event"] == "lock" for line in c.lines)
        apply('rd h/door ("release", _)')
        until("the device's lines", lambda: sum(line["event"] == "lock" for line in c.lines) > locks)
        return sum(t == '("release", true)' for _, t in c.acts("h/door"))

    wanted = int(not CONTROL)
    if wanted:
        apply('put h/door ("release", true)')
    apply('hold h/door ("release", false) for 2s', priority="manual")
    until("the hold's end", lambda: any(line["event"] == "lapse" for line in c.lines))
    after_hold = releases()
    c.devices["h/gw"].kill()
    c.start([c.devices["h/gw"]])
    after_cut = releases()
    verdict(after_cut <= wanted,
            f"the door is released {wanted} times in all",
            f"{after_hold} times by the end of the lockdown, and {after_cut} after the power cut")
