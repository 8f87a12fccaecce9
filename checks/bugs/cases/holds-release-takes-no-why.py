"""Somebody ends a hold with `rouse holds --release`, and gives a reason. With --control they send a `release` line instead."""

import json

from rig.case import CONTROL, verdict, within
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fan,speed,actuator,number,50\n", "rules/a.rules": "bag h/notes\n"})
lab.start()
lab.devices("h/fan")
lab.must("txn", "--priority", "manual", "--wait", 'hold h/fan ("speed", 0) as client:ann')
command = ("txn", "--priority", "manual", 'release h/fan ("speed") as client:ann') if CONTROL else ("holds", "--release", "client:ann")
said = lab.run(*command, "--why", "order 4711 is done")
code = lab.code
kept = within(20, lambda: "order 4711" in json.dumps(lab.call("GET", "/v1/audit")))
verdict(code == 0 and kept, "the hold ends, and the audit has the reason", f"exit {code}: {said.splitlines()[0]}; the audit {'has' if kept else 'lacks'} it")
