"""An air handler follows a schedule that is on now. An edit gives the site a time zone in which it is off. `plan` must list the firing
that the `apply` brings, and `replay` must show the difference. With --control the edit changes the schedule's hours instead.
"""

import time

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables


def site(shift_h):
    hour = time.gmtime().tm_hour + shift_h
    return tables("h/ahu,h/gw,1,yes,yes\n", "h/ahu,speed,actuator,number,0\n",
                  f'schedule h/hours holds "mon-sun {(hour - 2) % 24:02}:30-{(hour + 2) % 24:02}:30"\n'
                  'rule follow\nwhen\n  rd h/hours (?on)\ndo\n  put h/ahu ("speed", if ?on then 100 else 5)\nend\n')


lab = Lab(site(0))
lab.start()
lab.devices("h/ahu")
until("the air handler to start", lambda: lab.output("h/ahu") == '("speed", 100)')
lab.write(site(12) if CONTROL else {"site.yaml": "time_zone: Asia/Tokyo\n"})
replayed = "h/ahu.speed" in lab.run("replay", "site", "--since", "10m")
listed = "from 100 to 5" in lab.must("plan", "site")
lab.must("apply", "site")
until("the air handler to slow", lambda: lab.output("h/ahu") == '("speed", 5)')
verdict(listed and replayed, "`plan` and `replay` show the air handler slowing", f"in `plan`: {listed}; in `replay`: {replayed}")
