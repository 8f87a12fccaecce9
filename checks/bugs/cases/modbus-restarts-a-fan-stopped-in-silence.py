"""A fan accepts a committed command of 60, and its network fails before the gateway reads that back. Five seconds after it
shows as silent, somebody stops it at its panel. Then the network returns. With --slow it is set to 25 at the panel instead.
With --control the network fails after the part is applied.
"""

import time

from rig.case import CONTROL, need, say, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment


class Drive(Equipment):
    armed = cut = False

    def serve(self, link):
        while True:
            request = self.request(link)
            if not self.cut:
                link.sendall(self.reply(*request))
                if self.armed and request[2][0] in (6, 16):
                    self.armed, self.cut = False, True


drive, SPEED, PANEL = Drive(), (1, "holding", 0), 25 if variant("slow") else 0
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{drive.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,,holding 0\n",
    "rules/a.rules": "bag h/notes\n",
})
def put(key, value):
    answer = lab.call("POST", "/v1/transactions", {"key": key, "lines": f'put h/fan ("speed", {value})'})
    need(answer.get("outcome") == "committed", f"the transaction did not commit: {answer}")
state = lambda key: lab.call("GET", f"/v1/transactions?key={key}&building=h")["parts"][0]["state"]
health = lambda: lab.device("h/fan")[0]
lab.start()
until("the drive", lambda: health() == "ok")
put("first", 40)
until("the first command", lambda: state("first") == "applied")
drive.armed = not CONTROL
put("second", 60)
if CONTROL:
    until("the second command", lambda: state("second") == "applied")
    drive.cut = True
until("the silence", lambda: health() == "silent" and drive.words[SPEED] == 60)
time.sleep(5)
drive.words[SPEED], before = PANEL, len(drive.writes)
say(f"the fan ran at 60, and is set to {PANEL} at its panel")
time.sleep(5)
drive.cut = False
until("its return", lambda: health() != "silent")
within(20, lambda: health() == "override" or drive.writes[before:])
within(5, lambda: drive.writes[before:])
shown, writes = health(), drive.writes[before:]
lab.run("alarms")
verdict(drive.words[SPEED] == PANEL and not writes and shown == "override", f"the fan stays at {PANEL}, nothing is written, and it shows override",
        f"it is at {drive.words[SPEED]} after {len(writes)} more writes, and shows {shown}")
