"""A LoRaWAN valve is commanded to 80 and reports it. Then it loses power: it closes, joins again, and so counts its frames from 0.
Every uplink from then on says that it is at 0, each with a higher fCnt than the one before. Its server echoes nothing.
With --control it closes in the same way, but its counter goes on.
"""

import json
import time
from datetime import datetime, timezone

from rig.case import CONTROL, say, until, verdict
from rig.lab import Lab
from rig.mqtt import BROKER, Client, start_broker

UP, DOWN = "application/1/device/a1/event/up", "application/1/device/a1/command/down"
valve = {"fCnt": 500, "position": 20}
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_command_topic,mqtt_stamp,mqtt_max_age_s\n"
                   f"h/valve,h/gw,,,{UP},{DOWN},fCnt,2700\n",
    "points.csv": "device,point,role,type,min,max,initial,mqtt_field\nh/valve,position,actuator,number,0,100,,object.position\n",
    "rules/a.rules": "bag h/notes\n",
})
start_broker()
lab.start("--mqtt-broker", BROKER)
server = Client("server", DOWN, on=lambda _, command: valve.update(json.loads(command)["object"]))

def uplink():
    server.publish(UP, {"time": datetime.now(timezone.utc).isoformat(), "fCnt": valve["fCnt"], "object": {"position": valve["position"]}})
    valve["fCnt"] += 1
    time.sleep(1)
    return True
until("the valve", lambda: uplink() and lab.device("h/valve")[0] == "ok")
lab.commit('put h/valve ("position", 80)', key="open")
until("the command", lambda: uplink() and lab.parts("open") == ["applied"])
for _ in range(6):
    uplink()
valve.update(position=0, fCnt=valve["fCnt"] if CONTROL else 0)
say(f"the valve closes; its next uplink is {valve}")
for _ in range(20):
    uplink()
shown = lab.device("h/valve")
answer = lab.txn('rd h/valve ("position", 80)\nput h/notes ("the valve is open")', key="rely")
lab.run("rd", "h/valve", '("position", ?p)')
lab.run("alarms")
print("commands sent:", [payload for _, payload in server.seen])
print("".join(line for line in lab.log("gateway").splitlines(True) if "echo" in line), end="")
verdict(valve["position"] == 80 or (shown[0] != "ok" and answer.get("outcome") != "committed"),
        "after 20 reports of 0 the valve shows override and no rd of 80 commits, or it is opened again",
        f"it is at {valve['position']}, Rouse shows {shown}, and a rd of 80 ended {answer.get('outcome')}")
