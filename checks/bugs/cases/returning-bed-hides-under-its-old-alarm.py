"""A bed's call is acknowledged and ends while another bed calls. Then the first calls again. Its ward has the other bed's number, or in the
variant its name is looked up in `do`. With --control the ward has another number, and the name is looked up in `when`.
"""

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab, tables

WARD = 7 if CONTROL else 1
LOOK_UP = "rd h/labels (?bed, ?label);"
REST = (f"{LOOK_UP} do;" if CONTROL else f"do; {LOOK_UP}") + ' alarm "bed", ?label' if variant("looked-up") else 'do; alarm "ward", ?ward, "bed", ?bed'
lab = Lab(tables("h/panel,h/gw,1,yes,yes\n", "h/panel,temp,sensor,number,4\n",
                 'bag h/calls\nbag h/labels holds (1, "1"), (2, "2")\n'
                 f'rule fever; when; rd h/calls (?ward, ?bed, ?temp > 38); {REST}, "reads", ?temp; end\n'))
lab.start(gateway=False)
lab.commit(f"put h/calls ({WARD}, 2, 39)")
lab.must("alarms", "--acknowledge", "h:%s" % until("the alarm", lambda: lab.alarms("bed 2"))[0]["id"])
lab.commit(f"put h/calls ({WARD}, 1, 39)\nget h/calls ({WARD}, 2, 39)")
until("the other bed's alarm", lambda: lab.alarms("bed 1"))
within(10, lambda: not lab.alarms("bed 2"))
lab.commit(f"put h/calls ({WARD}, 2, 41)\nget h/calls ({WARD}, 1, 39)")
until("the third firing", lambda: "reads 41" in str(lab.alarms("bed 2")))
verdict(any(not alarm["acknowledged"] for alarm in lab.alarms("bed 2")), "an alarm for bed 2 that nobody has acknowledged", lab.alarms("bed 2"))
