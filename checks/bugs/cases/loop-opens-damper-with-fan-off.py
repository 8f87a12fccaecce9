"""A loop commands a fan and a sleepy damper together. While its run waits for the damper's vote, a person holds the fan at 0.
The run must then wait for the hold. --control places the hold before the run."""

import time

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/fan,h/gw,1,yes,yes\nh/damper,h/gw,5,no,yes\n", "h/fan,speed,actuator,number,80\nh/damper,position,actuator,number,0\n", """
setpoint h/demand holds 0 in 0..100 "%"
rule ventilate
  every 1s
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

def walk(node):
    if isinstance(node, dict) and node.get("outcome") == "committed" and node.get("rule") == "ventilate":
        yield node
    elif isinstance(node, (dict, list)):
        for child in node.values() if isinstance(node, dict) else node:
            yield from walk(child)

late = []
for position in (41, 52, 63, 74):
    hold = lambda: lab.txn('hold h/fan ("speed", 0)', priority="manual")
    held = hold() if CONTROL else None
    lab.txn(f'set h/demand ("value", {position})', why="more air")
    time.sleep(1.2)
    held = held or hold()
    need(held.get("outcome") == "committed", "the hold")
    moved = within(12, lambda: str(position) in (lab.output("h/damper") or ""))
    late = [row for row in walk(lab.call("GET", "/v1/history?building=h")) if moved and row["decided"] > held["decided"]]
    got = f"fan {lab.output('h/fan')}, damper {lab.output('h/damper')}; hold decided {held['decided']}, later commits of the loop: {[row['decided'] for row in late]}"
    if late:
        break
    lab.txn('release h/fan ("speed")', priority="manual")
    until("the damper", lambda: str(position) in (lab.output("h/damper") or ""))
verdict(not late, "the loop does not commit the damper after the fan is held at 0", got)
