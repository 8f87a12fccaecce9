"""A put to a room's store bag waits after `then` for a slow valve, and the room is renamed meanwhile. --control keeps the name."""

import signal

from rig.case import CONTROL, staged, until, verdict
from rig.lab import Lab, tables

NEW = "h/room-1" if CONTROL else "h/room-2"


def site(room):
    return tables(f"{room}/stat,h/gw,1,yes,yes,f4ce360000000001\nh/plant/valve,h/gw,1,yes,yes,\n",
                  f"{room}/stat,temp,sensor,number,20\nh/plant/valve,open,actuator,number,0\n", f'bag {room}/tokens holds ("air")\n', ",hardware_id")


lab = Lab(site("h/room-1"))
lab.start()
lab.devices("h/plant/valve")
lab.commit('get h/room-1/tokens ("air")\n' + "".join(f'put h/plant/valve ("open", {step})\nthen\n' for step in (25, 50, 100))
           + 'put h/room-1/tokens ("air")', key="k")
lab.procs["devices"].send_signal(signal.SIGSTOP)
lab.write(site(NEW))
lab.must("apply", "site")
staged(not lab.bag(f"{NEW}/tokens"), "the put did not wait")
lab.procs["devices"].send_signal(signal.SIGCONT)
until("the last stage", lambda: (parts := lab.parts("k")) and set(parts) <= {"applied", "superseded"})
verdict(lab.bag(f"{NEW}/tokens") == [["air"]], "the token is back", f"{lab.bag(NEW + '/tokens')}, with the parts {lab.parts('k')}")
