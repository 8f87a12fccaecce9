"""A commit starts a fan, and `then` opens a damper. The fan loses power after its vote, so the damper's stage waits. A backup is taken,
restored and resumed. The damper must stay shut while the fan has not started. With --control the building is paused and resumed instead.
"""

import time

from rig.case import CONTROL, need, staged, until, verdict, within
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\nh/damper,h/gw,1,yes\n"
                   + "".join(f"h/lamp-{n},h/gw,1,yes\n" for n in range(5)),
    "points.csv": "device,point,role,type,initial\nh/fan,speed,actuator,number,0\nh/damper,position,actuator,number,0\n"
                  + "".join(f"h/lamp-{n},level,actuator,number,0\n" for n in range(5)),
    "rules/a.rules": "bag h/notes\n",
})
lab.start()
lab.spawn("fan", "devices", "site", "--device", "h/fan", "--data", "fan-flash", "--radio", lab.radio, "--show", show=True)
lab.spawn("devices", "devices", "site", "--elsewhere", "h/fan", "--data", "flash", "--radio", lab.radio, "--show", show=True)
until("the devices", lambda: sum(line.endswith(" restore") for line in lab.lines) >= 7)
time.sleep(3)
# The lamps' stages leave time to cut the fan's power.
answer = lab.txn("".join(f'put h/lamp-{n} ("level", 1)\nthen\n' for n in range(5)) + 'put h/fan ("speed", 80)\nthen\nput h/damper ("position", 100)')
lab.kill("fan")
need(answer.get("outcome") == "committed", answer)
is_open = lambda: '("position", 100)' in lab.acts("h/damper")
staged(not within(4, is_open) and not lab.acts("h/fan"), "the fan acted before it lost power")
if CONTROL:
    lab.must("pause", "h", "--why", "a check")
else:
    lab.must("backup", "saved")
    lab.must("restore", "saved", "--yes")
lab.must("resume", "--yes")
opened = within(12, is_open)
lab.run("alarms")
verdict(not opened, "the damper stays shut", "the damper opened, and the fan never started" if opened else "the damper stays shut")
