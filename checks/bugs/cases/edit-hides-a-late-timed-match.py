"""While a gateway is down, a reading fits a `when for` for twice its time, and the rule is edited. The match must be on record once the
readings arrive. With --control there is no edit.
"""

import time

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

DEVICES = {"h/det": ("h/gw", ["gas,sensor,number,,,0"]), "h/valve": ("h/gw", ["shut,actuator,number,,,0"])}
RULE = 'rule leak; priority safety; when for 3s; rd h/det ("gas", > 5); do; put h/valve ("shut", 1); end\n'
with Cluster(site(DEVICES, RULE), coordinators=1) as cluster:
    cluster.commit('rd h/det ("gas", 0)')
    cluster.gateways["h/gw"].kill()
    cluster.sense("h/det", "gas", 9)
    time.sleep(6)
    cluster.sense("h/det", "gas", 1)
    if not CONTROL:
        cluster.write(site(DEVICES, RULE.replace("safety;", "safety; deadline 6s;")))
        cluster.rouse("apply", "site", "--patience=60")
    cluster.start([cluster.gateways["h/gw"]])
    until("the readings", lambda: cluster.bag("h/det") == [["gas", 1]])
    is_told = within(30, lambda: any((alarm["kind"], alarm["subject"]) == ("missed", "leak") for alarm in cluster.buildings()[0]["alarms"]))
    attempts = [(row["outcome"], row.get("reason"), row.get("detail")) for row in cluster.history("h") if row.get("rule")]
    is_recorded = attempts and all(outcome == "aborted" for outcome, *_ in attempts) and [row[1] for row in attempts].count("missed") <= 1
    verdict(is_told and is_recorded, "the alarm `missed`, and an aborted attempt", (is_told, attempts))
