"""A fridge reports 5, and then loses its power for good. The coordinator is down for 40 s. Afterwards the API is asked when that reading
was taken. With --control the coordinator stays up.
"""

import time

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

OUTAGE_S = 40
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
lab.devices("h/fridge")
row = lambda path: (lab.call("GET", path).get("rows") or [{}])[0]
times = lambda: (row("/v1/devices").get("sampled_us"), row("/v1/points").get("as_of_us"))
lab.sample("h/fridge temp 5")
until("the reading", lambda: lab.device("h/fridge")[1].get("temp") == 5)
lab.kill("devices")
died = time.time()
lab.commit("put h/notes (1)", key="k")
lab.run("points", "h")
if not CONTROL:
    lab.kill("c1")
time.sleep(OUTAGE_S)
if not CONTROL:
    lab.coordinator(1)
until("a leader", lambda: all(times()))
within(10, lambda: max(times()) / 1e6 < died + 2)
late = [round(us / 1e6 - died, 1) for us in times()]
lab.run("points", "h")
verdict(max(late) < 2, "the reading is dated before the fridge died", f"sampled_us and as_of_us are {late} s after it died")
