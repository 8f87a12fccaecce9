"""Coordinator-4 has taken the place of coordinator-3. The cluster is lost, and its three start with empty disks and their cluster file.
They must found a cluster, so that a backup can be restored. With --control the three are numbered 1 to 3.
"""

from ports import free_port
from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

numbers = (1, 2, 3 if CONTROL else 4)
lab = Lab(tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", "bag h/notes\n"), nodes=3, spare=1)
lab.must("init", "--site", "site", "--coordinators", "4")
lab.write({"cluster.csv": "coordinator,address\n" + "".join(f"coordinator-{n},127.0.0.1:{free_port()}\n" for n in numbers)}, ".")
for n in numbers:
    lab.coordinator(n)
is_founded = lambda: lab.call("GET", "/v1/status").get("catalog_leader")
until("the founding", lambda: is_founded() or "no answer from coordinator-3. " in lab.log("c1") and not CONTROL)
verdict(is_founded(), "a catalog with a leader", lab.log("c1").splitlines()[-1])
