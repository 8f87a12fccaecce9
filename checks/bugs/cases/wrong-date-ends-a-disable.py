"""A rule is disabled for 8 hours, while somebody works on its fan. The coordinator restarts, and comes up with its date a day ahead.
With --control its date is right."""

from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

FILES = site({"h/co2": ("h/gw", ["ppm,sensor,number,,,400"]), "h/fan": ("h/gw", ["speed,actuator,number,,,0"]),
              "h/lamp": ("h/gw", ["level,actuator,number,,,0"])},
             'rule purge; when; rd h/co2 ("ppm", > 1000); do; put h/fan ("speed", 80); end\n'
             'rule warn; when; rd h/co2 ("ppm", > 1000); do; put h/lamp ("level", 1); end\n')

with Cluster(FILES, coordinators=1, clocks=True) as cluster:
    cluster.rouse("disable", "purge", "--for", "8h", "--why", "a new belt for the fan")
    node = cluster.coordinators[0]
    node.kill()
    cluster.set_clock(node, 0 if CONTROL else 86400)
    cluster.start([node])
    cluster.sense("h/co2", "ppm", 1500)
    until("the rule that is enabled", lambda: cluster.acts("h/lamp"))
    started = within(8, lambda: cluster.acts("h/fan"))
    verdict(not started, "the fan stays off", "the disabled rule started it" if started else "it stays off")
