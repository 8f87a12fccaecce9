"""A fridge's limit has a delay of 8 s. The fridge is warm for 40 s. The coordinator goes down 2 s into that, and returns afterward.
With --control it goes down just before the fridge gets warm."""

import time

from rig.case import CONTROL, sleep_until, staged, until, verdict, within
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
          "alarms.csv": "alarm,for,point,above,delay,text\nfridge,h/fridge,temp,8,8s,vaccines are at risk\n",
          "rules/a.rules": "bag h/notes\n"})
lab.start()
lab.devices("h/fridge")
if CONTROL:
    lab.kill("c1")
lab.sample("h/fridge temp 12")
warm = time.time()
if not CONTROL:
    until("the warm reading", lambda: lab.device("h/fridge")[1].get("temp") == 12)
    time.sleep(2)
    lab.kill("c1")
    staged(time.time() < warm + 7, "the delay had nearly passed")
sleep_until(warm + 40)
lab.sample("h/fridge temp 5")
time.sleep(2)
lab.coordinator(1)
until("the last reading", lambda: lab.device("h/fridge")[1].get("temp") == 5)
raised = within(25, lambda: lab.alarms("vaccines"))
lab.run("trend", "h/fridge.temp", "--since", "5m")
lab.run("alarms")
verdict(raised, "40 s above a limit with a delay of 8 s raises its alarm afterward", "it was raised" if raised else "no alarm was raised")
