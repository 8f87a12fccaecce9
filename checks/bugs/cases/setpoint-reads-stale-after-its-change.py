"""Each press of a button raises a setpoint by 1. Four presses that queue up must raise it by 4. --control leaves 2 s between them.
With --client a program changes the setpoint, gets its answer, and reads it back in a transaction, 45 times.
"""

import time

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/button,h/gw,1,yes,yes\nh/box,h/gw,1,yes,yes\n", "h/button,up,event,number,\nh/box,target,actuator,number,0\n", """
setpoint h/cooling holds 20 in 16..28 "C"
bag h/served
rule warmer
when
  get h/button ("up", ?press)
do
  let ?now = setpoint h/cooling
  set h/cooling ("value", ?now + 1)
  put h/served (?press, ?now)
end
rule follow
when
  rd h/cooling (?target)
do
  put h/box ("target", ?target)
end
""")
lab = Lab(FILES)
lab.start()
lab.devices("h/button", "h/box")
until("the box", lambda: "20" in (lab.output("h/box") or ""))
if variant("client"):
    stale = []
    for value in [16 + n / 4 for n in range(45)]:
        lab.commit(f'set h/cooling ("value", {value})', why="balancing")
        time.sleep(1.2 if CONTROL else 0)
        if (read := lab.commit("rd h/cooling (?v)")["ops"][0]["tuple"]) != [value]:
            stale.append((value, *read))
    verdict(not stale, "each transaction reads the value committed before it", f"{len(stale)} stale (set, read): {stale[:5]}")
for press in range(1, 5):
    lab.sample(f"h/button up {press}")
    time.sleep(2 if CONTROL else 0)
until("the presses to be served", lambda: len(lab.bag("h/served")) == 4)
verdict(within(20, lambda: "24" in lab.output("h/box")), "four commits raise 20 to 24",
        f"the box is at {lab.output('h/box')}; (press, value read): {lab.bag('h/served')}")
