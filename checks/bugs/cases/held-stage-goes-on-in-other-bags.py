"""A commit opens a valve, and then starts a fan and notes "running" in a store bag. A rule opens the damper once that is noted. A safety
hold stops the fan between the stages, so the second stage must wait. --control has the damper in the stage, in place of the note."""

import time

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Busy, plant

bridge = Busy()
lab = Lab(plant(bridge, ["h/valve,position"], ["h/fan,speed", "h/damper,position"], """
bag h/state
rule open-up
when
  rd h/state ("running")
do
  put h/damper ("position", 100)
end
"""))
lab.start()
lab.devices("h/fan", "h/damper")
until("the equipment", lambda: lab.device("h/valve")[0] == "ok")
time.sleep(3)
bridge.busy = True
lab.commit('put h/valve ("position", 100); then; put h/fan ("speed", 80); ' + ('put h/damper ("position", 100)' if CONTROL else 'put h/state ("running")'))
lab.commit('hold h/fan ("speed", 0)', priority="safety")
bridge.busy = False
until("the valve", lambda: bridge.words[1, "holding", 0] == 100)
opened = within(12, lambda: "100" in (lab.output("h/damper") or ""))
got = f"h/state has {lab.run('rd', 'h/state').strip()}; the damper did {lab.acts('h/damper')}, and the fan {lab.acts('h/fan')}"
verdict(not opened, "the whole stage waits while the fan is held at 0", got)
