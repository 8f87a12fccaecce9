"""A year of daily rows all begin at midnight, though the site has summer time. With --control it has none."""

import csv

from rig.case import CONTROL, verdict
from rig.cluster import Cluster, site

files = site({"b1/r/co2": ("b1/g", ["v,sensor,number,,,0"])}, "bag b1/s\n")
with Cluster({**files, "site.yaml": "time_zone: %s\n" % ("UTC" if CONTROL else "Europe/London")}, coordinators=1) as c:
    code, said = c.rouse("trend", "b1/r/co2.v", "--since", "380d", "--every", "1d", "--csv", check=False)
    times = [row[0] for row in csv.reader(said.splitlines()[1:]) if row]
    late = [time for time in times if " 00:00:00" not in time]
    verdict(code == 0 and len(set(times)) == len(times) >= 380 and not late, "a row at each midnight",
            f"exit code {code} and {len(times)} rows, of which {len(late)} are at other times, such as {late[:1]}")
