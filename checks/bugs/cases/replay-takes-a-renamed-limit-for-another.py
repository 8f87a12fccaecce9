"""A fridge is over its limit. An edit only renames its probe, so `replay` must find no difference.
With --control the edit changes the limit's deadband instead, which makes none either.
"""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables


def site(probe, deadband):
    return tables(f"{probe},h/gw,1,yes,yes,f4:ce:36:00:00:00:00:01\n", f"{probe},temp,sensor,number,12\n", "bag h/notes\n", ",hardware_id") | {
        "alarms.csv": f"alarm,for,point,above,deadband\nwarm,h/fridge-*,temp,8,{deadband}\n"}


lab = Lab(site("h/fridge-1", 0))
lab.start()
lab.devices("h/fridge-1")
until("the alarm", lambda: lab.alarms("above 8"))
lab.write(site("h/fridge-1", 1) if CONTROL else site("h/fridge-2", 0))
said = lab.must("replay", "site", "--since", "1h")
verdict("difference" not in said, "no difference", " ".join(said.split()))
