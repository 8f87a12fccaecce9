"""A Modbus drive runs at 40. It votes for a hold of 0, and hangs on the write, so it never leaves 40. Once it is silent,
`rouse points` must not give 0 as its last known value.
With --control the drive carries out the write, and hangs afterwards."""

import re
import time

from rig.case import CONTROL, need, say, until, verdict
from rig.lab import Lab
from rig.modbus import Equipment


class Drive(Equipment):
    armed = hung = False

    def serve(self, link):
        while True:
            request = self.request(link)
            self.hung |= self.armed and request[2][0] in (6, 16)
            if not self.hung:
                link.sendall(self.reply(*request))


drive, SPEED = Drive(), (1, "holding", 0)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{drive.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,40,holding 0\n",
    "rules/a.rules": "bag h/notes\n",
})
state = lambda: lab.call("GET", "/v1/transactions?key=stop&building=h")["parts"][0]["state"]
lab.start()
until("the drive", lambda: lab.device("h/fan")[0] == "ok" and drive.words[SPEED] == 40)
time.sleep(2)
drive.armed = not CONTROL
lab.commit('hold h/fan ("speed", 0)', key="stop", priority="manual")
if CONTROL:
    until("the command", lambda: state() == "applied")
    drive.hung = True
until("the silence", lambda: lab.device("h/fan")[0] == "silent")
time.sleep(13)
row = next((line for line in lab.run("points", "h").splitlines() if "h/fan" in line), None)
need(row, "the point is not listed")
lab.run("holds")
lab.run("rd", "h/fan")
lab.run("alarms")
say(f"the API: {lab.call('GET', '/v1/points?under=h')}")
part, real = state(), drive.words[SPEED]
need(real == (0 if CONTROL else 40), f"the drive is at {real}")
value = re.split(r" {2,}", row)[2]
good = value != f"{40 - real} (last known)"
verdict(good, f"the last known value is {real}, or the value is marked as only a command",
        f"the drive is at {real}, the part is {part}, and `rouse points` prints: {' | '.join(re.split(r' {2,}', row))}")
