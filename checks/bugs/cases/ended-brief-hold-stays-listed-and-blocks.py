"""A button holds a fan at 100 for a minute. The fan loses power for a moment just after it starts, which ends the hold.

Lists must then show no hold, and none may stop a transaction. With --control the power cut comes once the fan's part shows as applied.
"""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

FILES = site({"h/button": ("h/gw", ["pressed,event,number"]), "h/fan": ("h/gw", ["speed,actuator,number,,,0"]), "h/valve": ("h/gw", ["open,actuator,number,,,0"])},
             'bag h/notes\nrule boost; when; get h/button ("pressed", _); do; hold h/fan ("speed", 100) for 60s; end\n')


with Cluster(FILES, coordinators=1) as c:
    devices, output = c.devices["h/gw"], lambda: ([(0, "")] + c.acts("h/fan"))[-1][1]
    time.sleep(3)
    c.sense("h/button", "pressed", 1)
    until("the fan to start", lambda: output() == '("speed", 100)')
    if CONTROL:
        until("the part to be applied", lambda: not c.buildings()[0]["pending_parts"])
    devices.kill()
    print("power off; pending parts:", c.buildings()[0]["pending_parts"])
    c.start([devices])
    until("the hold to end", lambda: output() == '("speed", 0)')
    until("the part to be over", lambda: not c.buildings()[0]["pending_parts"])
    time.sleep(12)
    listed = [(row["device"], row["value"], row["owner"], row["in_force"]) for row in c.get("/v1/holds")["rows"]]
    answer = c.txn('put h/fan ("speed", 50); put h/notes ("fan set")', deadline_ms=3000)
    print("alarms:", [(a["kind"], a["subject"]) for a in c.buildings()[0]["alarms"]])
    verdict(not listed and answer["outcome"] == "committed",
            "12 s after the fan fell back to 0, no hold is listed, and a transaction on the fan commits",
            f"holds {listed}; the transaction {answer['outcome']}: {answer['detail']}")
