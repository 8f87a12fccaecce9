"""A commit opens a valve, and then starts a fan, opens a damper and sets a heater. A safety hold stops the fan between the stages, so the
second stage waits. Somebody then changes the heater at its panel. The stage must still wait for the hold. --control leaves the panel alone."""

import time

from rig.case import CONTROL, need, say, until, verdict, within
from rig.lab import Lab
from rig.modbus import Busy, plant

bridge = Busy()
lab = Lab(plant(bridge, ["h/valve,position", "h/heater,level"], ["h/fan,speed", "h/damper,position"], "bag h/notes\n"))
lab.start()
lab.devices("h/fan", "h/damper")
until("the equipment", lambda: lab.device("h/valve")[0] == lab.device("h/heater")[0] == "ok")
time.sleep(3)
bridge.busy = True
lab.commit('put h/valve ("position", 100); then; put h/fan ("speed", 80); put h/damper ("position", 100); put h/heater ("level", 50)')
lab.commit('hold h/fan ("speed", 0)', priority="safety")
bridge.busy = False
until("the valve", lambda: bridge.words[1, "holding", 0] == 100)
need(not within(8, lambda: lab.acts("h/damper")), "the stage does not wait for the hold at all")
if not CONTROL:
    say("the heater is set to 20 at its panel")
    bridge.words[2, "holding", 0] = 20
    until("the override", lambda: lab.device("h/heater")[0] == "override")
opened = within(20, lambda: "100" in (lab.output("h/damper") or ""))
lab.run("holds")
got = f"the damper did {lab.acts('h/damper')}, and the fan {lab.acts('h/fan')}"
verdict(not opened, "the damper stays shut while the fan is held at 0", got)
