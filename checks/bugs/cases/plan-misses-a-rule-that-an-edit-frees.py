"""A rule matches, but an interlock refuses its command, so it keeps trying. An edit removes the interlock, and the pump starts at once.
`plan` must have named the rule. In the variant a setpoint in `do` holds the rule back, and the edit changes the setpoint.
With --control the edit changes the rule too.
"""

from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab, tables


def site(is_free):
    interlock = 'never dry\n  h/pump ("speed", > 0)\n  h/valve ("position", < 1)\nend\n'
    return tables("h/pump,h/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\nh/tank,h/gw,1,yes,yes\n",
                  "h/pump,speed,actuator,number,0\nh/valve,position,actuator,number,0\nh/tank,level,sensor,number,90\n",
                  f'setpoint h/limit holds {95 if variant("setpoint") and not is_free else 60} in 0..100 "%"\n'
                  f'rule drain\nwhen\n  rd h/tank ("level", ?level > {50 + (is_free and CONTROL)})\n'
                  'do\n  if ?level > setpoint h/limit\n  put h/pump ("speed", 80)\nend\n' + ("" if is_free or variant("setpoint") else interlock))


lab = Lab(site(False))
lab.start()
lab.devices("h/pump", "h/valve", "h/tank")
until("the rule to be refused", lambda: "nok" in lab.run("history", "drain", quiet=True))
lab.write(site(True))
said = lab.must("plan", "site")
lab.must("apply", "site", "--disarm", "*")
until("the pump to start", lambda: lab.output("h/pump") == '("speed", 80)')
verdict("from 0 to 80, by drain" in said, "`plan` says that the rule drain starts the pump", " ".join(said.split()))
