"""Two Modbus fans run at 60 when a backup is taken, and one is then stopped at its panel. The cluster and the gateway's disk are lost.
`resume --yes` must leave that fan stopped, and the other in service. With --control the gateway keeps its disk.
"""

import shutil

from rig.case import CONTROL, FOLDER, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED = Equipment(), (1, "holding", 0)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{drive.address}\nh/other,h/gw,,,{drive.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,60,holding 0\n"
                  "h/other,speed,actuator,number,0,100,60,holding 1\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the fans", lambda: drive.words[SPEED] == drive.words[1, "holding", 1] == 60)
lab.must("txn", "--wait", 'put h/fan ("speed", 60)')
lab.must("backup", "saved")
drive.words[SPEED] = 0
until("the override", lambda: lab.device("h/fan")[0] == "override")
lab.wipe(1)
lab.kill("gateway")
if not CONTROL:
    shutil.rmtree(FOLDER / "gateway-data")
lab.coordinator(1)
lab.gateway()
lab.must("restore", "saved", "--patience", "90")
lab.must("resume", "--yes")
within(40, lambda: drive.words[SPEED] or lab.device("h/fan")[0] == "override")
until("the other fan", lambda: lab.device("h/other")[0] == "ok")
lab.must("txn", "--wait", 'put h/other ("speed", 70)')
verdict(drive.words[SPEED] == 0 and lab.device("h/fan")[0] == "override", "the fan stays stopped, and shows override",
        f"it is at {drive.words[SPEED]}, and Rouse shows {lab.device('h/fan')}")
