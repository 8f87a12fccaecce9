"""A rule has raised two alarms, one of which names its room. The room is renamed while it is still too hot. --control keeps the name."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables


def site(room):
    return tables(f"{room}/stat,h/gw,1,yes,yes,f4ce360000000001\n", f"{room}/stat,temp,sensor,number,26\n",
                  'rule warm for z in h/room-*; when; rd {z}/stat ("temp", > 25); do; alarm "too hot in {z}"; alarm "call the engineer"; end\n',
                  ",hardware_id")


lab = Lab(site("h/room-1"))
has_ended = lambda: any(not alarm["active"] for alarm in lab.alarms("too hot"))
lab.start()
lab.devices("h/room-1/stat")
until("the alarm", lambda: lab.alarms("too hot"))
lab.write(site("h/room-1" if CONTROL else "h/room-2"))
lab.must("apply", "site")
ended_early = within(5, has_ended)
lab.sample("h/room-1/stat temp 20")
until("its end", has_ended)
verdict(not ended_early, "the alarm lasts until the room cools", f"it ended before: {ended_early}")
