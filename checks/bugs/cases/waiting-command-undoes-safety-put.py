"""A rule starts a sleepy extract fan and opens the gas. While it waits for the fan's vote, a safety rule shuts the gas because of a leak.
The command that was already waiting must not open the gas afterwards. --control lets the first rule finish before the leak."""

import time

from rig.case import CONTROL, say, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/gas,h/gw,1,yes,yes\nh/leak,h/gw,1,yes,yes\nh/switch,h/gw,1,yes,yes\nh/fan,h/gw,10,no,yes\n",
               "h/gas,open,actuator,boolean,false\nh/fan,speed,actuator,number,0\nh/leak,alarm,sensor,boolean,false\nh/switch,on,sensor,boolean,false\n", """
rule cook
  deadline 25s
when
  rd h/switch ("on", true)
do
  put h/fan ("speed", 80)
  put h/gas ("open", true)
end
rule leak
  priority safety
when
  rd h/leak ("alarm", true)
do
  put h/gas ("open", false)
end
""")
lab = Lab(FILES)
lab.start()
lab.devices("h/gas", "h/leak", "h/switch", "h/fan")
for trial in range(4):
    time.sleep(3)
    before = len(lab.acts("h/gas"))
    say("the switch goes on")
    lab.sample("h/switch on true")
    if CONTROL:
        until("the gas to open", lambda: len(lab.acts("h/gas")) > before)
    time.sleep(1.5)
    say("the leak begins")
    lab.sample("h/leak alarm true")
    until("the safety rule", lambda: any("false" in act for act in lab.acts("h/gas")[before:]))
    undone = within(13, lambda: "true" in lab.output("h/gas"))
    got = f"the gas valve did {lab.acts('h/gas')[before:]}; the detector shows {lab.device('h/leak')[1]}"
    if undone:
        lab.run("history")
        lab.run("alarms")
        break
    lab.sample("h/switch on false")
    time.sleep(1)
    lab.sample("h/leak alarm false")
verdict(not undone, "the gas stays shut after the safety put", got)
