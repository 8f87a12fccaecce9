"""A fridge must stay from 2 to 8. It reads 12, and somebody acknowledges that alarm. Its next reading is -5, and stays so.
With --control one normal reading comes between the two."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fridge,temp,sensor,number,4\n",
          "alarms.csv": "alarm,for,point,above,below,delay,deadband,text\nfridge,h/fridge,temp,8,2,1s,0.5,vaccines are at risk\n",
          "rules/a.rules": "bag h/notes\n"})
lab.start()
lab.devices("h/fridge")
hook = Hook()
lab.spawn("webhook", "alarms", "--webhook", hook.url)
lab.sample("h/fridge temp 12")
until("the first alarm's post", lambda: hook.under("opened", "vaccines"))
lab.run("alarms", "--acknowledge", hook.under("opened", "vaccines")[0]["id"])
until("the acknowledgement's post", lambda: hook.under("acknowledged", "vaccines"))
hook.posts.clear()
if CONTROL:
    lab.sample("h/fridge temp 5")
    until("the normal reading", lambda: lab.device("h/fridge")[1].get("temp") == 5)
lab.sample("h/fridge temp -5")
until("the cold reading", lambda: lab.device("h/fridge")[1].get("temp") == -5)
told = within(20, lambda: hook.under("opened", "vaccines"))
lab.run("alarms")
shown = [(alarm["text"], "acknowledged" if alarm["acknowledged"] else "unacknowledged") for alarm in lab.alarms("vaccines")]
verdict(told, "a reading of -5 that lasts past the low limit's delay of 1 s notifies somebody",
        f"{'it was posted' if told else 'nothing was posted under `opened` in 20 s'}; the open alarms are {shown}")
