"""A cluster is lost. To get the building running, its site is applied to a new cluster, and the backup is restored only later, with --yes.
The two clusters gave the devices different radio addresses, so Rouse cannot take the backup. It must then refuse it with the building
still usable. With --control the old cluster got the same site in one version, so the addresses agree.
"""

from rig.case import CONTROL, verdict
from rig.lab import Lab


def site(*names):
    return {"gateways.csv": "gateway\nh/gw\n",
            "devices.csv": "device,gateway,wake_period_s,on_demand\n" + "".join(f"{name},h/gw,1,yes\n" for name in names),
            "points.csv": "device,point,role,type,initial\n" + "".join(f"{name},level,actuator,number,0\n" for name in names),
            "rules/a.rules": "bag h/notes\n"}


lab = Lab(site("h/damper", "h/fan") if CONTROL else site("h/fan"))
lab.start(gateway=False)
lab.write(site("h/damper", "h/fan"))
lab.must("apply", "site")
lab.must("backup", "saved")
lab.wipe(1)
lab.coordinator(1)
lab.must("apply", "site", "--patience", "90")
lab.must("put", "h/notes", '("since the loss")')
for attempt in range(2):
    lab.run("restore", "saved", "--yes")
    lab.run("resume", "--yes")
lab.run("rd", "h/notes")
lab.run("backup", "other")
answer = lab.call("POST", "/v1/transactions", {"key": "after", "lines": "put h/notes (1)"})
verdict(answer.get("outcome") == "committed", "the building serves, restored or as it was", f"{answer}"[:300])
