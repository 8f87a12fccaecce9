"""A rule names a condition with let in its when, and its do uses only that name. Readings that leave its value as it is must not fire
the rule again. --control sends no such readings."""

import time

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

FILES = tables("h/stat,h/gw,1,yes,yes\nh/fan,h/gw,1,yes,yes\n", "h/stat,temp,sensor,number,20\nh/fan,speed,actuator,number,50\n", """
bag h/changes
rule cool
when
  rd h/stat ("temp", ?temp)
  let ?hot = ?temp > 25
do
  put h/fan ("speed", if ?hot then 80 else 0)
  put h/changes ("hot", ?hot)
end
""")
lab = Lab(FILES)
lab.run("check", "site")
lab.start()
lab.devices("h/stat", "h/fan")
until("the first firing", lambda: lab.acts("h/fan"))
lab.commit('put h/fan ("speed", 40)')
for temp in () if CONTROL else (20.1, 20.2, 20.3):
    time.sleep(1.5)
    lab.sample(f"h/stat temp {temp}")
time.sleep(4)
firings = lab.run("rd", "h/changes").count('"hot"')
fan = lab.acts("h/fan")
verdict(firings == 1, "one firing, since ?hot stays false", f"{firings} firings; the fan did {fan}")
