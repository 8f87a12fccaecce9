"""The coordinator still runs 0.4.0, and the operator uses the new command, as the guide to upgrading says. `replace` is given a healthy
detector of a `safety` rule, and must refuse without --disarm. In the variant, `apply` is given a looser interlock.
With --control the coordinator is new.
"""

import os

from rig.case import CONTROL, ROUSE, skip_unless, variant, verdict
from rig.lab import Lab, tables

skip_unless(os.environ.get("ROUSE_0_4_0"), "set ROUSE_0_4_0 to the launcher of a build of 0.4.0")


def site(most):
    return tables("h/detector,h/gw,1,yes,yes\nh/gas,h/gw,1,yes,yes\nh/pump,h/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\n",
                  "h/detector,smoke,sensor,number,0\nh/gas,open,actuator,number,1\nh/pump,speed,actuator,number,0\nh/valve,open,actuator,number,0\n",
                  'rule fire\n  priority safety\nwhen\n  rd h/detector ("smoke", 1)\ndo\n  put h/gas ("open", 0)\nend\n'
                  f'never dry\n  h/pump ("speed", > {most})\n  h/valve ("open", 0)\nend\n')


lab = Lab(site(0))
lab.program = ROUSE if CONTROL else os.environ["ROUSE_0_4_0"]
lab.start()
lab.devices("h/detector", "h/gas")
lab.program = ROUSE
lab.write(site(90))
command = ("apply", "site") if variant("interlock") else ("replace", "h/detector")
said = lab.run(*command)
refused = lab.code == 2 and "--disarm" in said
lab.must(*command, "--disarm", "fire", "--disarm", "dry")
verdict(refused, "a refusal that asks for --disarm", " ".join(said.split()))
