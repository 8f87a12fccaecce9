"""An edit closes a fan to BACnet writes, and gives it to a safety rule, which stops it for smoke. A front end writes as soon as 'apply' has
answered and the fan has stopped. It is tried up to six times. With --control the front end waits until the server has logged the new version.
"""

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

POINTS = "device,point,role,type,min,max,initial,bacnet_open_s\nh/smoke,alarm,sensor,boolean,,,true,\nh/fan,speed,actuator,number,0,100,20,"
OPEN = {"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\nh/smoke,h/gw,1,yes\n",
        "points.csv": POINTS + "1800\n", "rules/a.rules": "bag h/notes\n"}
CLOSED = {**OPEN, "points.csv": POINTS + "\n",
          "rules/b.rules": 'rule stop; priority safety; when; rd h/smoke ("alarm", true); do; put h/fan ("speed", 0); end\n'}
lab = Lab(OPEN)
lab.start()
lab.devices("h/fan", "h/smoke")
front_end = start_server(lab)
fan = served(AO, "h/fan speed")
answers = []
apply = lambda files: lab.call("PUT", "/v1/site", {"files": files, "disarm": ["*"]})["version"]
await_server = lambda version: until("the server's site", lambda: f"Version {version} " in lab.log("server"))
for turn in range(6):
    version = apply(CLOSED)
    until("the safety stop", lambda: lab.output("h/fan") == '("speed", 0)')
    if CONTROL:
        await_server(version)
    answers.append(front_end.write(fan, 80, 8))
    if answers[-1] == "acknowledged":
        within(5, lambda: lab.output("h/fan") == '("speed", 80)')
        break
    await_server(apply(OPEN))
    latches = ", ".join(latch["txn"] for latch in lab.call("GET", "/v1/latches?building=h")["rows"])
    lab.txn(f'resets {latches}; put h/fan ("speed", 20)', key=f"k{turn}")
    until("the fan", lambda: lab.output("h/fan") == '("speed", 20)')
lab.run("holds")
verdict("acknowledged" not in answers, "a point that is closed, and that a safety rule commands, takes no write",
        f"the writes were answered {answers}, and the fan did {lab.acts('h/fan')}")
