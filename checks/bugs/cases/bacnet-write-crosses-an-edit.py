"""A front end writes to a fan that is frozen for a moment. While the write waits for its vote, an edit closes the point to BACnet.
Once `apply` has answered, the write must not commit. With --control the write is sent after the edit."""

from concurrent.futures import ThreadPoolExecutor
import signal
import time

from rig.bacnet import AO, served, start_server
from rig.case import CONTROL, staged, until, verdict
from rig.lab import Lab

POINTS = "device,point,role,type,min,max,initial,bacnet_open_s\nh/fan,speed,actuator,number,0,100,20,"
OPEN = {"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand,mains\nh/fan,h/gw,1,yes,yes\n",
        "points.csv": POINTS + "1800\n", "rules/a.rules": "bag h/notes\n"}
lab = Lab(OPEN)
lab.start()
lab.devices("h/fan")
front_end = start_server(lab)
write = lambda speed: front_end.write(served(AO, "h/fan speed"), speed, 8)
until("a first write", lambda: write(30) == "acknowledged")
until("the fan", lambda: lab.output("h/fan") == '("speed", 30)')
lab.procs["devices"].send_signal(signal.SIGSTOP)
under_way = None if CONTROL else ThreadPoolExecutor().submit(write, 80)
time.sleep(1)
lab.call("PUT", "/v1/site", {"files": {**OPEN, "points.csv": POINTS + "\n"}})["version"]
lab.procs["devices"].send_signal(signal.SIGCONT)
answer = write(80) if CONTROL else under_way.result()
staged(CONTROL or not any(word in lab.log("server") for word in ("not sent", "deadline:", "unreachable:")) and answer not in (None, "error 3", "error 40"),
       "the write was not under way at the edit, or ran out of time")
verdict(answer != "acknowledged", "a point that is closed takes no write", f"the write was answered: {answer}")
