"""Sixty loops, each with every 5m, count their runs. They are added to a running site. Within 40 s none may have run twice.
--control uses every 15s, and leaves the first run of each loop out of the reckoning."""

import re
import time

from rig.case import CONTROL, need, verdict
from rig.lab import Lab, tables

ZONES = [f"h/pool-{n}" for n in range(60)]
FILES = tables("".join(f"{z}/pump,h/gw,1,yes,yes\n" for z in ZONES), "".join(f"{z}/pump,dose,actuator,number,0\n" for z in ZONES), "bag h/doses\n")
lab = Lab(FILES)
lab.start(gateway=False)
lab.write({"rules/dose.rules": 'rule dose for z in h/pool-*\n  every %s\ndo\n  put h/doses ("{z}", elapsed)\nend\n' % ("15s" if CONTROL else "5m")})
lab.run("apply", "site")
time.sleep(40)
runs = re.findall(r'"(h/pool-\d+)", ([\d.]+)', lab.run("rd", "h/doses", quiet=True))
need(len(runs) >= 60, "the loops did not run")
gaps = [(zone, float(gap)) for zone in ZONES for gap in [gap for name, gap in runs if name == zone][2 if CONTROL else 1:]]
need(gaps or not CONTROL, "the loops did not run three times")
early = sorted((gap, zone) for zone, gap in gaps if gap < 0.9 * (15 if CONTROL else 300))
verdict(not early, "a loop's runs are a period apart", f"these ran again sooner, after so many seconds: {early}")
