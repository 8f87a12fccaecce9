"""Badges, which expire after 5 s, are shown at 24 doors. The coordinator loses power while some are being voted on, and is back 20 s later.

No door may then open for a badge from before the outage. With --control the coordinator is already down when the badges are shown.
"""

import time

from rig.case import CONTROL, moment, verdict
from rig.cluster import Cluster, site

EXPIRES_S, OUTAGE_S, DOORS = 5, 20, [f"h/door-{n}" for n in range(24)]
FILES = site({f"{door}/{name}": ("h/gw", [point]) for door in DOORS for name, point in [("reader", f"badge,event,number,,,,{EXPIRES_S}"), ("latch", "open,actuator,number,,,0")]},
             'rule admit for door in h/door-*; when; get {door}/reader ("badge", ?id); do; hold {door}/latch ("open", ?id) for 2s; end\n')
FILES["devices.csv"] = FILES["devices.csv"].replace("reader,h/gw,2,yes", "reader,h/gw,2,no")


def attempt(c, badge):
    for door in DOORS:  # An earlier badge, which is served as usual.
        c.sense(f"{door}/reader", "badge", badge - 1)
        time.sleep(0.05)
    time.sleep(3)
    if CONTROL:
        c.coordinators[0].kill()
    for door in DOORS:
        c.sense(f"{door}/reader", "badge", badge)
        time.sleep(0.008)
    shown = time.time()
    c.coordinators[0].kill()
    time.sleep(OUTAGE_S)
    c.start(c.coordinators)
    c.leader("h")
    time.sleep(8)
    late = []
    for row in c.history("h"):
        if row["outcome"] == "committed" and row["ops"][0]["tuple"] == ["badge", badge] and (age := moment(row["decided"]) - shown) > EXPIRES_S + 2:
            door = row["rule"].split(":")[1]
            opened = [round(t - shown, 1) for t, what in c.acts(f"{door}/latch", shown) if what == f'("open", {badge})']
            late.append(f"{row['txn']} took the badge of {door} at the age of {age:.1f} s (latch opened at {opened})")
            if len(late) == 1:
                print("its reader:", [(round(e["t"] - shown, 2), e["event"]) for e in c.lines if e["device"] == f"{door}/reader" and e["t"] > shown - 1])
    print(f"outage with badge {badge}: {len(late)} expired badges were taken", flush=True)
    return late


c = Cluster(FILES, coordinators=1)
c.set_radio_links({f"{door}/latch": (3, 0.2) for door in DOORS})
with c:
    time.sleep(2)
    late = attempt(c, 11) or attempt(c, 21) or attempt(c, 31) or attempt(c, 41)
    assert any(e["event"] == "hold" for e in c.lines), "no door ever opened"
    verdict(not late, f"no commit takes a badge that is over {EXPIRES_S} s old", "; ".join(late[:3]) or "none did")
