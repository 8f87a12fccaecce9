"""A rule works out a fridge's level for its alarm. Somebody acknowledges "spoiling", the fridge comes back to "warm", and then spoils again.
With --control it is cold in between."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

lab = Lab(tables("h/fridge,h/gw,1,yes,yes\n", "h/fridge,temp,sensor,number,25\n", """
rule level
when
  rd h/fridge ("temp", ?temp > 8)
  let ?level = if ?temp > 20 then "spoiling" else "warm"
do
  alarm "the fridge is", ?level
end
"""))
states = lambda: [alarm["acknowledged"] for alarm in lab.alarms("spoiling")]
lab.start()
lab.devices("h/fridge")
lab.must("alarms", "--acknowledge", "h:%s" % until("the alarm", lambda: lab.alarms("spoiling"))[0]["id"])
lab.sample(f"h/fridge temp {4 if CONTROL else 10}")
until("the next level", lambda: not states() if CONTROL else lab.alarms("is warm"))
within(20, lambda: not states())
lab.sample("h/fridge temp 25")
calls = within(30, lambda: False in states())
verdict(calls, "an alarm that nobody has acknowledged", "there is one" if calls else "only the acknowledged one")
