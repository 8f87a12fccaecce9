"""One edit marks one of two pumps out of service, and also loses the file with the interlock that guards both. apply must ask for
--disarm, since the other pump still works. --control marks no pump."""

import time

from rig.case import CONTROL, need, verdict
from rig.lab import Lab, tables


def site(out, rules):
    return tables(f"h/pump-1,h/gw,1,yes,yes,\nh/pump-2,h/gw,1,yes,yes,{out}\nh/valve,h/gw,1,yes,yes,\n",
                  "h/pump-1,speed,actuator,number,0\nh/pump-2,speed,actuator,number,0\nh/valve,position,actuator,number,0\n",
                  "bag h/notes\n" + rules, ",out_of_service")

lab = Lab(site("", 'never pump-against-valve\n  any h/pump-* ("speed", > 0)\n  h/valve ("position", < 10)\nend\n'))
lab.start()
lab.devices("h/pump-1", "h/pump-2", "h/valve")
need(lab.txn('put h/pump-1 ("speed", 80)').get("outcome") == "aborted", "the interlock refuses nothing")
lab.write(site("" if CONTROL else "yes", ""))
lab.run("apply", "site")
code = lab.code
answer = lab.txn('put h/pump-1 ("speed", 80)')
time.sleep(2)
got = f"apply exited with {code}; the put {answer.get('outcome')}; pump-1 did {lab.acts('h/pump-1')}, the valve is at {lab.device('h/valve')[1]}"
verdict(answer.get("outcome") != "committed", "without --disarm the interlock still guards pump-1", got)
