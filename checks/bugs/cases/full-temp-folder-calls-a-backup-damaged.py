"""A good backup is restored while the coordinator's temporary folder is full.
The restore may fail, but must not say that the file is damaged. With --control the folder has room.
"""

import os
import subprocess

from rig.case import CONTROL, ROOT, installed, verdict
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/s,h/gw,1,yes\n",
          "points.csv": "device,point,role,type\nh/s,v,sensor,number\n", "rules/a.rules": "bag h/notes\n"})
subprocess.run([installed("gcc"), "-shared", "-fPIC", "-o", lab.path("full.so"), ROOT / "checks/bugs/rig/full_folder.c"], check=True)
os.mkdir(lab.path("temp"))
lab.env["LD_PRELOAD"] = lab.path("full.so")
lab.env["ROUSE_JAVA_OPTS"] += " -Djava.io.tmpdir=" + lab.path("temp")
lab.start(gateway=False)
lab.must("backup", "saved")
lab.write({} if CONTROL else {"temp-is-full": ""}, ".")
said, code = lab.run("restore", "saved", "--yes"), lab.code
print("the coordinator's log:", [line[:200] for line in open(lab.path("c1.log")) if "space" in line][:2])
if not CONTROL:
    os.remove(lab.path("temp-is-full"))
lab.must("restore", "saved", "--yes")
verdict("damaged" not in said, "a good backup is not called damaged", f"exit code {code}: {said.splitlines()[0]}")
