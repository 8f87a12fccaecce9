"""A panel shows a leak in zone 1, which is acknowledged, and then one in zone 2. The rule tests the zone with `> 0`, and with --control with `!= 0`.
In the variant `threshold` it has `< 100`, as a temperature might."""

from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab, tables

TEST = '("zone", ?zone != 0)' if CONTROL else '("zone", ?zone < 100)' if variant("threshold") else '("zone", ?zone > 0)'
lab = Lab(tables("h/panel,h/gw,1,yes,yes\n", "h/panel,zone,sensor,number,1\n",
                 f'rule leak; when; rd h/panel {TEST}; do; alarm "leak in zone", ?zone; end\n'))
lab.start()
lab.devices("h/panel")
lab.must("alarms", "--acknowledge", "h:%s" % until("the alarm", lambda: lab.alarms("zone 1"))[0]["id"])
lab.sample("h/panel zone 2")
until("the second firing", lambda: "zone 2" in str(lab.alarms("leak in")))
verdict(any(not alarm["acknowledged"] for alarm in lab.alarms("leak in")), "an alarm for zone 2 that nobody has acknowledged", lab.alarms("leak in"))
