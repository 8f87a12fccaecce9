"""A commit opens a valve, THEN gives a `momentary` dose and tells another site. One of three coordinators dies between the decision and
the second stage. The other two carry that out, and are then lost for good. After the documented forced recovery, the dose must not be
given again, nor the tuple arrive again. With --control the survivor dies only after the second stage.
"""

import signal

from rig.case import CONTROL, staged, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\na/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\na/valve,a/gw,1,yes\na/pump,a/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial,momentary\na/valve,open,actuator,number,0,\na/pump,dose,actuator,number,0,yes\n",
    "buildings.csv": "building,site,replicas\nn,north,1\n",
    "rules/a.rules": "bag a/notes holds (1)\nbag n/news\nbag n/doses\n",
}, nodes=3, spare=1)
bag = lab.bag
doses = lambda: lab.acts("a/pump").count('("dose", 5)')
states = lambda: {part["state"] for part in lab.call("GET", "/v1/transactions?key=k").get("parts", [])}
done = lambda: states() == {"applied"}
lab.start(sites={4: "north"})
lab.devices("a/valve", "a/pump")
until("three replicas", lambda: all(node["safe_to_restart"] for node in lab.call("GET", "/v1/status")["coordinators"][:3]))
answer = lab.txn('put a/valve ("open", 1)\nthen\nput a/pump ("dose", 5)\nput n/doses ("one")', key="k")
lab.procs["devices"].send_signal(signal.SIGSTOP)  # The valve is slow to hear.
lab.txn("put a/notes (2)")
staged(answer.get("outcome") == "committed" and not bag("n/doses"), "the second stage did not wait")
if not CONTROL:
    lab.kill("c3", signal.SIGTERM)
lab.procs["devices"].send_signal(signal.SIGCONT)
until("the second stage", lambda: doses() == 1 and bag("n/doses") and done())
if CONTROL:
    lab.txn("put a/notes (3)")
    lab.kill("c3", signal.SIGTERM)
lab.wipe(1)
lab.wipe(2)
lab.coordinator(3, "--force-recovery")
until("the forced recovery", lambda: bag("a/notes"), 120)
staged([2] in bag("a/notes"), "the survivor lacks the commit")
lab.must("apply", "site", "--patience", "60")
lab.run("compare")
lab.must("resume", "--yes")
until("the commit to be over", lambda: states() - {"dropped"} == {"applied"})
within(8, lambda: doses() > 1)
lab.run("history", "--limit", "8")
lab.run("alarms")
verdict(doses() == 1 and len(bag("n/doses")) == 1, "one dose, and one tuple at the other site", f"{doses()} doses, and n/doses has {bag('n/doses')}")
