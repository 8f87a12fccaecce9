"""A valve is held open for 65 s. After 45 s it is wiped, joins again and gets its hold back. Then its gateway goes down.

The device must end the hold on time by itself. With --control the gateway goes down all the same, but nothing is wiped.
"""

import shutil
import time

from rig.case import CONTROL, sleep_until, staged, until, verdict, within
from rig.cluster import Cluster, site

HOLD_S, SLACK_S = 65, 12
FILES = site({"h/valve": ("h/gw", ["open,actuator,number,,,0"])}, "bag h/notes\n")


def rejoin(c):
    c.devices["h/gw"].kill()
    shutil.rmtree(c.folder / "flash-0")
    c.start(c.devices.values())


with Cluster(FILES, coordinators=1) as c:
    moved = lambda value, since: next((t for t, what in c.acts("h/valve", since) if what == f'("open", {value})'), None)
    time.sleep(2)
    answer = c.txn(f'hold h/valve ("open", 100) for {HOLD_S}s')
    assert answer["outcome"] == "committed", answer
    opened = until("the valve to open", lambda: moved(100, 0))
    time.sleep(45)
    if not CONTROL:
        rejoin(c)
        until("the valve to join again", lambda: any(e["event"] == "restore" and e["t"] > opened for e in c.lines))
        print(f"joined again at {time.time() - opened:.1f} s")
    sleep_until(opened + 60)
    staged(c.acts("h/valve")[-1][1] == '("open", 100)' and time.time() < opened + 63, f"the valve did {c.acts('h/valve')}")
    c.gateways["h/gw"].kill()
    down = time.time()
    closed = within(opened + 2 * HOLD_S - time.time(), lambda: moved(0, down))
    verdict(closed and HOLD_S - 2 <= closed - opened <= HOLD_S + SLACK_S,
            f"the valve closes {HOLD_S} s after it opened, or at most {SLACK_S} s later",
            f"it closed after {closed - opened:.1f} s" if closed else f"it is still open after {2 * HOLD_S} s")
