"""Coordinator-4 has taken the place of coordinator-3. The cluster is lost, and its three start with empty disks and their cluster file.
They must wait, since coordinator-3 may hold a cluster, and found one when a backup is restored.
With --control the three are numbered 1 to 3.
"""

from ports import free_port
from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

numbers = (1, 2, 3 if CONTROL else 4)
lab = Lab(tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", "bag h/notes\n"), nodes=3, spare=1)
lab.start(gateway=False)
lab.must("backup", "backup")
for n in (1, 2, 3):
    lab.wipe(n)
lab.write({"c1.log": ""}, ".")
lab.write({"cluster.csv": "coordinator,address\n" + "".join(f"coordinator-{n},127.0.0.1:{free_port()}\n" for n in numbers)}, ".")
for n in numbers:
    lab.coordinator(n)
is_founded = lambda: lab.call("GET", "/v1/status").get("catalog_leader")
until("their first judgement", lambda: is_founded() or "coordinator-3" in lab.log("c1") and not CONTROL)
was_founded = is_founded()
lab.spawn("restore", "restore", "backup", "--patience", "60")
until("the restore", lambda: "Restored and paused" in lab.log("restore") or lab.procs["restore"].poll() is not None)
verdict("Restored and paused" in lab.log("restore") and bool(was_founded) == CONTROL, "a wait for the operator, and then a restore", lab.log("c1").splitlines()[-1])
