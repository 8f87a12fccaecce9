"""The clock of one gateway runs far too fast. A `safety` rule whose devices are all in another cell must fire as ever, with no `stale-vote`.
With --control that clock is right.
"""

import glob
import itertools

from rig.case import CONTROL, skip_unless, verdict, within
from rig.cluster import Cluster, site

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
skip_unless(libraries, "libfaketime is not installed")
doors = {f"h/door-{n}": ("h/gw2", ["open,sensor,number,,,0"]) for n in range(20)}
cluster = Cluster(site(
    doors | {"h/temp": ("h/gw1", ["v,sensor,number,,,0"]), "h/det": ("h/gw2", ["smoke,sensor,number,,,0"]),
             "h/damper": ("h/gw2", ["shut,actuator,number,,,0"])},
    'rule smoke; priority safety; when; rd h/det ("smoke", 1); rd all h/door-* ("open", 0); do; put h/damper ("shut", 1); end\n'), coordinators=1)
cluster.set_radio_links({door: (4, 0) for door in doors})
readings = itertools.count()
if not CONTROL:
    cluster.gateways["h/gw1"].env |= {"LD_PRELOAD": libraries[0], "FAKETIME": "+0 x3",
                                      "FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def is_shut():
    """Also keeps the fast gateway sending."""
    cluster.sense("h/temp", "v", next(readings))
    return cluster.acts("h/damper")


with cluster:
    within(10, is_shut)  # The clock gets ahead.
    cluster.sense("h/det", "smoke", 1)
    shut = within(40, is_shut)
    rows = [(row["outcome"], row.get("detail"), row.get("vote_age_ms", 0)) for row in cluster.history("h")]
    verdict(shut and all(age <= 2000 for *_, age in rows), "the damper shuts, on fresh votes", f"it is {'shut' if shut else 'open'}; {rows}")
