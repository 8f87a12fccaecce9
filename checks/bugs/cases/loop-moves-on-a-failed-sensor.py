"""A loop's run waits for a held valve. Its only sensor then fails, and the hold is released.
The valve must stay as it is. With --control the sensor fails before the run begins."""

import time

from rig.case import CONTROL, staged, until, verdict, within
from rig.lab import Lab, tables

lab = Lab(tables("h/stat,h/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\nh/pump,h/gw,1,yes,yes\n", "", """
setpoint h/wanted holds 20 in 10..30 "C"
rule heat
  every 1s
  deadline 25s
do
  rd h/stat ("temp", ?temp)
  let ?heat = (setpoint h/wanted - ?temp) * 10
  put h/valve ("position", ?heat)
  put h/pump ("speed", ?heat)
end
""") | {"points.csv": "device,point,role,type,min,max,initial\nh/stat,temp,sensor,number,0,50,20\n"
                      "h/valve,position,actuator,number,,,0\nh/pump,speed,actuator,number,,,0\n"})
lab.start()
lab.devices("h/stat", "h/valve", "h/pump")


def fail():
    lab.sample("h/stat temp 999")
    until("the fault", lambda: lab.device("h/stat")[0] == "fault")


lab.commit('hold h/valve ("position", 0)', priority="manual")
if CONTROL:
    fail()
began = time.time()
lab.commit('set h/wanted ("value", 28)', why="too cold")
if not CONTROL:
    time.sleep(3)
    fail()
lab.commit('release h/valve ("position")', priority="manual")
staged(time.time() < began + 20, "the run was over before the release")
moved = within(6, lambda: "80" in str(lab.acts("h/valve") + lab.acts("h/pump")))
verdict(not moved, "the loop moves nothing while its sensor is faulty",
        f"sensor {lab.device('h/stat')[0]}, valve {lab.output('h/valve')}, pump {lab.output('h/pump')}")
