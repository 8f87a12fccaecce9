"""A rule orders 10 filters, and an edit makes that 90. `replay` must not say that both would have done the same. In the variant the
edit delays the rule's alarm instead. With --control the rule commands a fan.
"""

import time

from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab, tables


def site(is_edited):
    delay, amount = (5 if is_edited else 1, 10) if variant("later") else (1, 90 if is_edited else 10)
    line = f'put h/fan ("speed", {amount})' if CONTROL else 'alarm "dirty"' if variant("later") else f'put h/orders ("filters", {amount})'
    return tables("h/filter,h/gw,1,yes,yes\nh/fan,h/gw,1,yes,yes\n", "h/filter,drop,sensor,number,300\nh/fan,speed,actuator,number,0\n",
                  f'bag h/orders\nrule dirty\nwhen for {delay}s\n  rd h/filter ("drop", > 250)\ndo\n  {line}\nend\n')


lab = Lab(site(False))
lab.start()
lab.devices("h/filter", "h/fan")
until("the rule to fire", lambda: "committed" in lab.run("history", "dirty", quiet=True))
time.sleep(6)  # The recorded time must cover the longer delay.
lab.write(site(True), "edit")
said = lab.must("replay", "edit", "--since", "1h")
verdict("difference" in said, "a difference", " ".join(said.split()))
