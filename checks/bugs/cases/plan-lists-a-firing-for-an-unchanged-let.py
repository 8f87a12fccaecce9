"""A rule uses only whether a room is above its setpoint. An edit lowers the setpoint, and the room is still above it, so the rule does
not fire. `plan` must not say that it would. With --control the edit raises the setpoint past the reading, and the rule fires.
"""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables


def site(setpoint):
    return tables("h/stat,h/gw,1,yes,yes\nh/fan,h/gw,1,yes,yes\n", "h/stat,temp,sensor,number,26\nh/fan,run,actuator,boolean,false\n",
                  f'setpoint h/cooling holds {setpoint} in 18..30 "C"\nbag h/log\nrule cool\nwhen\n  rd h/stat ("temp", ?temp)\n'
                  '  let ?hot = ?temp > setpoint h/cooling\ndo\n  put h/fan ("run", ?hot)\n  put h/log (?hot)\nend\n')


lab = Lab(site(24))
lab.start()
lab.devices("h/stat", "h/fan")
until("the first firing", lambda: lab.bag("h/log"))
lab.write(site(28 if CONTROL else 22))
listed = "Fires at once" in lab.must("plan", "site")
lab.must("apply", "site")
fired = within(8, lambda: len(lab.bag("h/log")) > 1)
verdict(listed == fired, "`plan` lists a firing only if there is one", f"listed: {listed}; fired: {fired}")
