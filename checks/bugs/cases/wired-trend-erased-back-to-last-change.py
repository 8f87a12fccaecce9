"""A Modbus fridge probe reads 4 for five seconds, then a steady 12 for 45 s, polled once a second. The trend of those 50 s is
exported. Five seconds later its gateway is restarted, which takes a few seconds, and the same 50 s are exported again.
With --control the gateway is left alone."""

import csv
import io
import signal
import time

from rig.case import CONTROL, sleep_until, staged, until, verdict
from rig.lab import Lab
from rig.modbus import Equipment

probe, TEMP = Equipment(), (1, "input", 0)
probe.words[TEMP] = 4
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fridge,h/gw,,,{probe.address}\n",
    "points.csv": "device,point,role,type,register\nh/fridge,temp,sensor,number,input 0\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
until("the probe", lambda: lab.device("h/fridge") == ("ok", {"temp": 4}))
start = int(time.time()) + 2
stamp = lambda at: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))

def export():
    said = lab.must("trend", "h/fridge.temp", "--since", stamp(start), "--until", stamp(start + 50), "--every", "50s", "--csv")
    return next(csv.DictReader(io.StringIO(said)))

sleep_until(start + 5)
probe.words[TEMP] = 12
sleep_until(start + 55)
before = export()
staged(float(before["observed_s"]) == 50, "the first export has a gap")
if not CONTROL:
    lab.kill("gateway", signal.SIGTERM)
    lab.gateway()
probe.words[TEMP] = 5
until("a new reading", lambda: lab.device("h/fridge") == ("ok", {"temp": 5}))
time.sleep(2)
after = export()
lab.run("trend", "h/fridge", "--since", stamp(start))
verdict(float(after["observed_s"]) >= 35, f"the past stays about as it was: {before['observed_s']} s observed, mean {before['mean']}",
        f"{after['observed_s']} s observed, mean {after['mean']}")
