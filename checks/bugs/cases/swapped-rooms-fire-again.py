"""Two rooms swap names. Each has a store bag, and a rule that has fired for a lasting match. Neither rule may fire again,
so the edit is refused until its author accepts that.
With --control both rooms get names that are new.
"""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables


def site(rooms):
    return tables("".join(f"h/{room}/t,h/gw,1,yes,yes,f4:ce:36:00:00:00:00:0{n}\n" for n, room in enumerate(rooms, 1)),
                  "".join(f"h/{room}/t,v,sensor,number,0\n" for room in rooms),
                  'bag {r}/log for r in h/r*\nrule note for r in h/r*\nwhen\n  rd {r}/t ("v", ?v > 0)\ndo\n  put {r}/log (?v)\nend\n', ",hardware_id")


rooms = ["r1", "r2"]
lab = Lab(site(rooms))
lab.start()
lab.devices("h/r1/t", "h/r2/t")
logs = lambda: [entry for room in rooms for entry in lab.bag(f"h/{room}/log")]
lab.sample("h/r1/t v 1")
lab.sample("h/r2/t v 2")
until("both firings", lambda: len(logs()) == 2)
rooms = ["r3", "r4"] if CONTROL else ["r2", "r1"]
lab.write(site(rooms))
said = lab.run("apply", "site")
is_answered = lab.code == 0 if CONTROL else lab.code != 0 and "--fire-again" in said
is_quiet = not within(10, lambda: len(logs()) > 2)
if is_answered and not CONTROL:
    lab.must("apply", "site", "--fire-again")
    until("the firings that were accepted", lambda: len(logs()) == 4)
verdict(is_answered and is_quiet, "no firing that nobody has accepted", (said, logs()))
