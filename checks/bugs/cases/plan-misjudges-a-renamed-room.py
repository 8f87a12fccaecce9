"""A person has changed a room's setpoint. An edit renames the room, which keeps its setpoint, so nothing fires. `plan` must say so, of a
rule on the setpoint and of one that takes a value from any room. With --control the edit changes both rules too.
"""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables


def site(room, mark):
    return tables(f"{room}/stat,h/gw,1,yes,yes,f4ce360000000001\nh/room-2/stat,h/gw,1,yes,yes,f4ce360000000002\n",
                  f"{room}/stat,temp,sensor,number,26\nh/room-2/stat,temp,sensor,number,27\n",
                  'bag h/log\nsetpoint {z}/cooling for z in h/room-* holds 24 in 18..30 "C"\n'
                  f"rule follow for z in h/room-*\nwhen\n  let ?wanted = setpoint {{z}}/cooling\ndo\n  put h/log ({mark}, ?wanted)\nend\n"
                  f'rule warm\nwhen\n  rd any h/room-*/stat ("temp", ?temp > 25)\ndo\n  put h/log ({mark}, ?temp)\nend\n', ",hardware_id")


lab = Lab(site("h/room-1", 0))
lab.start()
lab.devices("h/room-1/stat", "h/room-2/stat")
lab.must("set", "h/room-1/cooling", "21", "--why", "a complaint")
until("the first firings", lambda: len(lab.bag("h/log")) == 4)
lab.write(site("h/room-3", int(CONTROL)))
listed = "Fires at once" in lab.must("plan", "site")
lab.must("apply", "site")
fired = within(8, lambda: len(lab.bag("h/log")) > 4)
verdict(listed == fired, "`plan` lists a firing only if there is one", f"listed: {listed}; fired: {fired}")
