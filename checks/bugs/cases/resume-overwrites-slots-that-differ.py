"""A key cabinet's slot holds one token when a backup is taken, and gets two more afterwards. After a restore the device differs from the
store, so `compare` must list it, and `resume` without --yes must stop. With --control the token is exchanged for another instead.
"""

from rig.case import CONTROL, verdict
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/cabinet,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/cabinet,key,slot,string,a\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
lab.devices("h/cabinet")
lab.must("backup", "saved")
lab.must("txn", "--wait", 'get h/cabinet ("key", "a")' if CONTROL else 'put h/cabinet ("key", "c")', 'put h/cabinet ("key", "b")')
lab.must("restore", "saved", "--yes")
listed = "h/cabinet" in lab.run("compare")
lab.run("resume")
verdict(listed and lab.code != 0, "`compare` lists h/cabinet, and `resume` stops",
        f"`compare` {'lists it' if listed else 'finds nothing'}, and `resume` exits with {lab.code}")
