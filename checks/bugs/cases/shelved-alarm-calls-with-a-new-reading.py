"""A rule's alarm shows a reading, and chatters. Somebody shelves it, and it comes again with another reading. With --control with the same."""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

lab = Lab(tables("h/probe,h/gw,1,yes,yes\n", "h/probe,temp,sensor,number,9\n",
                 'rule warm; when; rd h/probe ("temp", ?temp > 8); do; alarm "the cupboard reads", measured ?temp; end\n'))
active = lambda: [alarm for alarm in lab.alarms("cupboard") if alarm["active"]]
lab.start()
lab.devices("h/probe")
lab.must("alarms", "--shelve", "h:%s" % until("the alarm", active)[0]["id"], "--for", "8h", "--why", "it chatters")
lab.sample("h/probe temp 7")
until("its end", lambda: lab.alarms("cupboard") and not active())
lab.sample(f"h/probe temp {9 if CONTROL else 10}")
again = until("its return", active)[0]
verdict(again.get("shelved"), "it is still shelved", again)
