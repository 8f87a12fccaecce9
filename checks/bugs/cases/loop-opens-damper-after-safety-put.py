"""A loop commands a fan and a sleepy damper together. While its run waits for the damper's vote, a safety put stops the fan.
That run must not go on to open the damper with the fan off. --control leaves the safety put out."""

import time

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/fan,h/gw,1,yes,yes\nh/damper,h/gw,9,no,yes\n", "h/fan,speed,actuator,number,80\nh/damper,position,actuator,number,0\n", """
setpoint h/demand holds 0 in 0..100 "%"
rule ventilate
  every 20s
  deadline 15s
do
  let ?p = setpoint h/demand
  put h/fan ("speed", 80)
  put h/damper ("position", ?p)
end
""")
lab = Lab(FILES)
lab.start()
lab.devices("h/fan", "h/damper")
lab.txn('put h/fan ("speed", 79)')
until("a run of the loop", lambda: len(lab.acts("h/fan")) > 1 and "80" in lab.output("h/fan"))
run = time.time()
for position in (41, 52, 63, 74, 85):
    lab.txn(f'set h/demand ("value", {position})', why="more air")
    time.sleep(20 - (time.time() - run) % 20 + 0.5)
    if not CONTROL:
        stop = lab.commit('put h/fan ("speed", 0)', priority="safety")["txn"]
    early = str(position) in (lab.output("h/damper") or "")
    moved = within(10, lambda: str(position) in (lab.output("h/damper") or ""))
    apart = moved and not early and not within(5, lambda: "80" in lab.output("h/fan"))
    got = f"the fan is at {lab.output('h/fan')}, the damper at {lab.output('h/damper')}"
    if apart or CONTROL:
        lab.run("history")
        break
    lab.commit(f'resets {stop}; put h/fan ("speed", 80)')
    until("the fan", lambda: "80" in lab.output("h/fan"))
verdict(not apart, "the run does not open the damper alone, after the fan was stopped", got)
