"""Beds are known by number. Bed 1's call is acknowledged, bed 2 calls, and bed 1's call is taken away. With --control the beds are strings."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

ONE, TWO = ('"1"', '"2"') if CONTROL else (1, 2)
lab = Lab(tables("h/panel,h/gw,1,yes,yes\n", "h/panel,temp,sensor,number,4\n",
                 'bag h/calls\nrule call; when; rd h/calls (?bed); do; alarm "call from bed", ?bed; end\n'))
lab.start(gateway=False)
lab.commit(f"put h/calls ({ONE})")
lab.must("alarms", "--acknowledge", "h:%s" % until("the alarm", lambda: lab.alarms("bed 1"))[0]["id"])
lab.commit(f"put h/calls ({TWO})")
lab.commit(f"get h/calls ({ONE})")
until("the second firing", lambda: "bed 2" in str(lab.alarms("call from")))
calls = within(5, lambda: any(not alarm["acknowledged"] for alarm in lab.alarms("call from")))
verdict(calls, "an alarm for bed 2 that nobody has acknowledged", lab.alarms("call from"))
