"""A person holds a fan at 0. Later a rule gives the fan a start of 3 s at full speed, puts it at 60, and opens a damper. The older hold
will keep the fan from 60, so the rule must wait. --control leaves the rule's timed hold out."""

import time

from rig.case import CONTROL, verdict
from rig.lab import Lab, tables

FILES = tables("h/fan,h/gw,1,yes,yes\nh/damper,h/gw,1,yes,yes\nh/co2,h/gw,1,yes,yes\n",
               "h/fan,speed,actuator,number,0\nh/damper,position,actuator,number,0\nh/co2,ppm,sensor,number,400\n", """
rule purge
when
  rd h/co2 ("ppm", > 1000)
do
  %s
  put h/fan ("speed", 60)
  put h/damper ("position", 100)
end
""" % ("" if CONTROL else 'hold h/fan ("speed", 100) for 3s'))
lab = Lab(FILES)
lab.run("check", "site")
lab.start()
lab.devices("h/fan", "h/damper", "h/co2")
lab.commit('hold h/fan ("speed", 0) as client:janitor')
time.sleep(2)
lab.sample("h/co2 ppm 1200")
time.sleep(12)
lab.run("history", "purge")
lab.run("alarms")
fan, damper = lab.acts("h/fan"), lab.acts("h/damper")
verdict(not damper or "60" in fan[-1], "the damper is not left open with the fan off", f"the fan did {fan}, and the damper {damper}")
