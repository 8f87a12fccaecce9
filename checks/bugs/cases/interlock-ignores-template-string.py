"""An interlock's template has its variable in a string: no lab's fan may run while the washer is switched to that lab.
--control writes the string out."""

import time

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

FILES = tables("h/lab-1/fan,h/gw,1,yes,yes\nh/washer,h/gw,1,yes,yes\n", "h/lab-1/fan,speed,actuator,number,0\nh/washer,target,actuator,string,none\n", """
never fan-while-washed for lab in h/lab-*
  {lab}/fan ("speed", > 0)
  h/washer ("target", "%s")
end
bag h/orders
rule wash for lab in h/lab-*
when
  get h/orders ("wash", "{lab}")
do
  put h/washer ("target", "{lab}")
end
""" % ("h/lab-1" if CONTROL else "{lab}"))
lab = Lab(FILES)
said = lab.run("check", "site")
if lab.code != 0 and "{lab}" in said:
    verdict(True, "the interlock works, or check refuses it", "check refuses it")
lab.start()
lab.devices("h/lab-1/fan", "h/washer")
lab.txn('put h/orders ("wash", "h/lab-1")')
until("the washer", lambda: "h/lab-1" in (lab.output("h/washer") or ""))
answer = lab.txn('put h/lab-1/fan ("speed", 80)')
time.sleep(4)
fan, washer, alarms = lab.output("h/lab-1/fan"), lab.output("h/washer"), lab.run("alarms")
verdict("80" not in (fan or ""), "the interlock refuses the fan, or check refuses the site", f"the put {answer.get('outcome')}; fan {fan}, washer {washer}")
