"""A loop opens a damper while its fan is commanded to run. Its step waits for a hold on the damper. One transaction then stops the fan,
shuts the damper and ends the hold. The damper must stay shut. With --control the fan is stopped a whole period before the hold ends.
"""

import time

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

PERIOD_S = 6
lab = Lab(tables("h/fan,h/gw,1,yes,yes\nh/damper,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\nh/damper,position,actuator,number,0\n", f"""
rule follow
  every {PERIOD_S}s
do
  rd h/fan ("speed", ?speed)
  put h/damper ("position", if ?speed > 0 then 100 else 0)
end
"""))
lab.start()
lab.devices("h/fan", "h/damper")
lab.commit('hold h/damper ("position", 0)', priority="manual")
lab.commit('put h/fan ("speed", 80)')
until("a step that the hold stops", lambda: any(
    row.get("rule") == "follow" and "held" in (row["detail"] or "") for row in lab.call("GET", "/v1/history?building=h").get("decisions", [])))
time.sleep(2)  # The next step begins a second after that one's deadline.
if CONTROL:
    lab.commit('put h/fan ("speed", 0)')
    time.sleep(PERIOD_S)
lab.commit('put h/fan ("speed", 0); release h/damper ("position"); put h/damper ("position", 0)', priority="manual")
opened = within(PERIOD_S, lambda: '("position", 100)' in lab.acts("h/damper"))
verdict(not opened, "the damper stays shut, since its fan was stopped in the same commit", f"the damper did {lab.acts('h/damper')}")
