"""A client's put to a room's store bag, or in the variant to its device, sets a rule off. The room is then renamed. A replay of that time must
play the put. --control keeps the name.
"""

from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab, tables

NEW = "h/room-1" if CONTROL else "h/room-2"
BAG = "switch" if variant("device") else "calls"


def site(room, speed):
    return tables(f"{room}/switch,h/gw,1,yes,yes,f4ce360000000001\nh/plant/fan,h/gw,1,yes,yes,\n",
                  f"{room}/switch,on,actuator,number,0\nh/plant/fan,speed,actuator,number,0\n",
                  f'bag {room}/calls\nrule air; when; rd {room}/{BAG} ("on", 1); do; put h/plant/fan ("speed", {speed}); end\n', ",hardware_id")


lab = Lab(site("h/room-1", 10))
lab.start()
lab.devices("h/room-1/switch", "h/plant/fan")
lab.commit(f'put h/room-1/{BAG} ("on", 1)')
until("the rule", lambda: "10" in (lab.output("h/plant/fan") or ""))
lab.write(site(NEW, 10), "renamed")
lab.must("apply", "renamed")
lab.write(site(NEW, 90), "edit")
said = lab.run("replay", "edit", "--since", "1h")
verdict("90 instead of 10" in said and lab.code == 0, "the fan at 90 instead of 10", " ".join(said.split()))
