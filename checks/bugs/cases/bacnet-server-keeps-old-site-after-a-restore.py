"""A backup has a damper closed to BACnet writes. Version 2 opens it. The cluster is lost, and an empty one is restored from the backup, while
'rouse bacnet' runs on with the first admin token. Then a front end writes. With --control the server is restarted after the restore.
"""

import time

from rig.bacnet import AO, FLAGS, served, start_server
from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab

POINTS = "device,point,role,type,min,max,initial,bacnet_open_s\nh/damper,position,actuator,number,0,100,20,"
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/damper,h/gw,1,yes\n",
    "points.csv": POINTS + "\n",
})
lab.start()
lab.devices("h/damper")
lab.must("backup", "campus.backup")
lab.write({"points.csv": POINTS + "1800\n"})
lab.must("apply", "site")
front_end = start_server(lab)
damper = served(AO, "h/damper position")
lab.wipe(1)
lab.kill("gateway")
lab.coordinator(1)
lab.must("restore", "campus.backup", "--patience", "90")
lab.gateway()
lab.must("resume", "--yes")
if CONTROL:
    lab.kill("server")
    front_end = start_server(lab)
until("a command", lambda: lab.txn('put h/damper ("position", 30)', key=f"k{time.time()}").get("outcome") == "committed")
until("the server to show it", lambda: front_end.read(damper) == 30 and front_end.read(damper, FLAGS) == 0)
version = lab.call("GET", "/v1/status")["site_version"]
table = lab.call("GET", f"/v1/site/versions/{version}/points")["files"]["points.csv"]
need("1800" not in table, "the restored site has the point open")
answer = front_end.write(damper, 100, 8)
within(5, lambda: lab.output("h/damper") == '("position", 100)')
verdict(answer != "acknowledged", f"the write is refused, since the site in force (version {version}) has the point closed",
        f"{answer}, and the damper did {lab.output('h/damper')}")
