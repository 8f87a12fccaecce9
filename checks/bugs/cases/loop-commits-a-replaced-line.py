"""A loop stops all fans, runs the duty fan at 80 and opens a damper. A person holds the duty fan at 80 for a while, and releases it.
No run of the loop wants that fan at 0, so it must never stop. --control leaves the hold out."""

import time

from rig.case import CONTROL, sleep_until, until, verdict
from rig.lab import Lab, tables

FILES = tables("h/fan-1,h/gw,1,yes,yes\nh/fan-2,h/gw,1,yes,yes\nh/damper,h/gw,1,yes,yes\n",
               "h/fan-1,speed,actuator,number,0\nh/fan-2,speed,actuator,number,0\nh/damper,position,actuator,number,0\n", """
setpoint h/demand holds 0 in 0..100 "%"
rule ventilate
  every 10s
do
  let ?p = setpoint h/demand
  put h/fan-* ("speed", 0)
  put h/fan-1 ("speed", 80)
  put h/damper ("position", ?p)
end
""")
lab = Lab(FILES)
lab.run("check", "site")
lab.start()
lab.devices("h/fan-1", "h/fan-2", "h/damper")
until("the duty fan", lambda: "80" in (lab.output("h/fan-1") or "") or lab.device("h/fan-1")[1].get("speed") == 80)
lab.txn('set h/demand ("value", 10)', why="some air")
until("a run of the loop", lambda: "10" in (lab.output("h/damper") or ""))
run, before = time.time(), len(lab.acts("h/fan-1"))
if not CONTROL:
    lab.commit('hold h/fan-1 ("speed", 80)', priority="manual")
lab.txn('set h/demand ("value", 100)', why="more air")
sleep_until(run + 12)
if not CONTROL:
    lab.txn('release h/fan-1 ("speed")', priority="manual")
until("the damper", lambda: "100" in lab.output("h/damper"))
time.sleep(4)
fan = lab.acts("h/fan-1")[before:]
got = f"the duty fan did {fan}; it is at {lab.device('h/fan-1')[1]}, the damper at {lab.output('h/damper')}"
lab.run("history", "ventilate")
verdict(not fan or "80" in fan[-1], "the duty fan stays at 80", got)
