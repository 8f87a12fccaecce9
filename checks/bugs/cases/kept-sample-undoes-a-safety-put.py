"""A hob is pressed while it is out of reach, and a safety put then shuts the gas. The devices and the coordinator lose their power, and
the hob comes back with the press that it has kept. The gas must stay shut. With --control the coordinator keeps running."""

import time
from pathlib import Path

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

lab = Lab(tables("h/hob,h/kitchen,1,yes,yes\nh/gas,h/gw,1,yes,yes\n", "", """
rule cook
when
  get h/hob ("on", 1)
do
  put h/gas ("open", 1)
end
""") | {"gateways.csv": "gateway\nh/gw\nh/kitchen\n",
        "points.csv": "device,point,role,type,initial,expires_s\nh/hob,on,event,number,,never\nh/gas,open,actuator,number,2,\n"})


def gateway(cell):
    folder = next(path for path in Path(lab.path("credentials/gateways")).iterdir() if path.name.endswith(cell))
    lab.spawn(cell, "gateway", "--credentials", str(folder), "--cluster", "cluster.csv", "--radio", lab.radio, "--data", cell + "-data")


lab.start(gateway=False)
gateway("gw")
gateway("kitchen")
lab.devices("h/hob", "h/gas")
lab.kill("kitchen")
printed = len(lab.lines)
lab.sample("h/hob on 1")
until("the reading", lambda: any(line.startswith("h/hob") and '("on", 1)' in line for line in lab.lines[printed:]))
time.sleep(3)
lab.commit('put h/gas ("open", 0)', priority="safety")
until("the gas", lambda: lab.output("h/gas"))
lab.kill("devices")
if not CONTROL:
    lab.kill("c1")
    time.sleep(10)
    lab.coordinator(1)
lab.spawn("devices", "devices", "site", "--data", "flash", "--radio", lab.radio, "--show", show=True)
gateway("kitchen")
opened = lambda: '("open", 1)' in str(lab.acts("h/gas"))
until("the rule's decision", lambda: opened() or "superseded" in lab.run("history", quiet=True))
verdict(not opened(), "a match from before a safety put does not undo it", f"the gas did {lab.acts('h/gas')}")
