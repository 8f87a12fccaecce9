"""A rule takes a token, starts a fan and opens the gas. A hold on the fan keeps it waiting, and a safety rule shuts the gas, so the
waiting rule is superseded. The hold is released. Then another rule borrows the token, and a third puts it back. Nobody has touched
the switch since before the leak, so the gas must stay shut. --control leaves the token alone."""

import time

from rig.case import CONTROL, need, say, until, verdict, within
from rig.lab import Lab, tables

NAMES = "h/gas", "h/leak", "h/switch", "h/fan", "h/washer"
FILES = tables("".join(f"{name},h/gw,1,yes,yes\n" for name in NAMES),
               "h/gas,open,actuator,boolean,false\nh/fan,speed,actuator,number,0\nh/leak,alarm,sensor,boolean,false\n"
               "h/switch,on,sensor,boolean,false\nh/washer,on,sensor,boolean,false\n", """
bag h/air holds ("token")
rule cook
when
  rd h/switch ("on", true)
  get h/air ("token")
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
rule wash; when; rd h/washer ("on", true); get h/air ("token"); do; put h/air ("washing"); end
rule washed; when; rd h/washer ("on", false); get h/air ("washing"); do; put h/air ("token"); end
""")
lab = Lab(FILES)
history = lambda: lab.run("history", quiet=True)
lab.start()
lab.devices(*NAMES)
lab.commit('hold h/fan ("speed", 0)', priority="manual")
say("the switch goes on")
lab.sample("h/switch on true")
time.sleep(3)
say("the leak begins")
lab.sample("h/leak alarm true")
until("the safety rule", lambda: "leak" in history())
lab.commit('release h/fan ("speed")', priority="manual")
until("the waiting rule to be superseded", lambda: "superseded" in history(), 30)
time.sleep(5)
need("true" not in str(lab.output("h/gas")), "the gas opened before the token was touched")
if not CONTROL:
    say("the washer borrows the token, and gives it back")
    lab.sample("h/washer on true")
    time.sleep(3)
    lab.sample("h/washer on false")
undone = within(15, lambda: "true" in str(lab.output("h/gas")))
lab.run("history")
lab.run("alarms")
got = f"the gas valve did {lab.acts('h/gas')}; the detector shows {lab.device('h/leak')[1]}"
verdict(not undone, "the gas stays shut after the safety put", got)
