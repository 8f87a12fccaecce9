"""The warmest room's sensor is taken out of service, and put back. That raises the ward's maximum, and so moves the air handler.
`plan` must say so. With --control the plan of taking it out is judged instead.
"""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables


def site(is_out):
    return tables(f"h/stat-1,h/gw,1,yes,yes,no\nh/stat-2,h/gw,1,yes,yes,{is_out}\nh/ahu,h/gw,1,yes,yes,no\n",
                  "h/stat-1,temp,sensor,number,21\nh/stat-2,temp,sensor,number,29\nh/ahu,demand,actuator,number,0\n",
                  'rule cool\nwhen\n  let ?warmest = max of h/stat-* ("temp")\ndo\n  put h/ahu ("demand", ?warmest)\nend\n', ",out_of_service")


def edit(is_out, demand):
    lab.write(site(is_out))
    said = lab.must("plan", "site")
    lab.must("apply", "site")
    until("the air handler to follow", lambda: lab.output("h/ahu") == f'("demand", {demand})')
    return f"to {demand}, by cool" in said


lab = Lab(site("no"))
lab.start()
lab.devices("h/stat-1", "h/stat-2", "h/ahu")
until("the first firing", lambda: lab.output("h/ahu") == '("demand", 29)')
listed = edit("yes", 21)
if not CONTROL:
    listed = edit("no", 29)
verdict(listed, "`plan` lists the air handler's move", f"listed: {listed}")
