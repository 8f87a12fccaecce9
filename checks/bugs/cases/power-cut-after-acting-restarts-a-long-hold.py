"""A button holds a valve open for 65 s. The valve loses power just after it opens, and has it back 35 s later.

The hold must still end on time. With --control the same power cut begins once the valve's part shows as applied.
"""

import time

from rig.case import CONTROL, staged, until, verdict, within
from rig.cluster import Cluster, site

HOLD_S, OFF_S, SLACK_S = 65, 35, 12
FILES = site({"h/button": ("h/gw", ["pressed,event,number"]), "h/valve": ("h/gw", ["open,actuator,number,,,0"])},
             f'rule fill; when; get h/button ("pressed", _); do; hold h/valve ("open", 100) for {HOLD_S}s; end\n')


with Cluster(FILES, coordinators=1) as c:
    devices = c.devices["h/gw"]
    moved = lambda value, since: next((t for t, what in c.acts("h/valve", since) if what == f'("open", {value})'), None)
    time.sleep(3)
    c.sense("h/button", "pressed", 1)
    opened = until("the valve to open", lambda: moved(100, 0))
    time.sleep(0.5)
    if CONTROL:
        until("the part to be applied", lambda: not c.buildings()[0]["pending_parts"], 15)
    devices.kill()
    cut = time.time()
    print(f"power off {cut - opened:.1f} s after the valve opened; pending parts: {c.buildings()[0]['pending_parts']}")
    time.sleep(OFF_S)
    c.start([devices])
    print(f"power back at {time.time() - opened:.1f} s")
    staged(time.time() < opened + HOLD_S - 5, "the power came back too late")
    closed = within(opened + 2 * HOLD_S - time.time(), lambda: moved(0, cut))
    print("alarms:", [(a["kind"], a["subject"]) for a in c.buildings()[0]["alarms"]])
    verdict(closed and HOLD_S - 2 <= closed - opened <= HOLD_S + SLACK_S,
            f"the valve closes {HOLD_S} s after it opened, or at most {SLACK_S} s later",
            f"it closed after {closed - opened:.1f} s" if closed else f"it is still open after {2 * HOLD_S} s")
