"""An exempt rule holds a pump at 100 for 6 s against a closed valve. Meanwhile a client puts the pump at 80. Once the hold has ended,
the pump must not run against the valve. --control sends the put after the hold has ended."""

import time

from rig.case import CONTROL, need, until, verdict
from rig.lab import Lab, tables

FILES = tables("h/pump,h/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\nh/frost,h/gw,1,yes,yes\n",
               "h/pump,speed,actuator,number,0\nh/valve,position,actuator,number,0\nh/frost,alarm,sensor,boolean,false\n", """
never pump-against-valve
  h/pump ("speed", > 0)
  h/valve ("position", < 10)
  exempt kick
end
rule kick
  priority safety
when
  rd h/frost ("alarm", true)
do
  hold h/pump ("speed", 100) for 6s
end
""")
lab = Lab(FILES)
lab.start()
lab.devices("h/pump", "h/valve", "h/frost")
need(lab.txn('put h/pump ("speed", 80)').get("outcome") == "aborted", "the interlock refuses nothing")
lab.sample("h/frost alarm true")
until("the exempt hold", lambda: "100" in (lab.output("h/pump") or ""))
time.sleep(9 if CONTROL else 1)
answer = lab.txn('put h/pump ("speed", 80)')
time.sleep(15)
pump, valve = lab.output("h/pump"), lab.device("h/valve")[1]
verdict("80" not in pump, "the pump stops when the exempt hold ends", f"the put {answer.get('outcome')}; the pump is at {pump}, the valve at {valve}")
