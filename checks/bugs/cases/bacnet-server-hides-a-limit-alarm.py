"""A vaccine fridge passes its limit. A front end watches the in-alarm flags of the fridge's objects, as the manual tells it to.
With --control the fridge's alarm is a probe fault instead.
"""

from rig.bacnet import AI, FLAGS, MSI, served, start_server
from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab

IN_ALARM = 0x80
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,min,max,initial\nh/fridge,temp,sensor,number,-30,50,4\n",
    "alarms.csv": "alarm,for,point,above,text,severity\nfridge,h/fridge,temp,8,vaccines are at risk,critical\n",
})
lab.start()
lab.devices("h/fridge")
front_end = start_server(lab)
device, point, building = served(MSI, "h/fridge"), served(AI, "h/fridge temp"), served(AI, "h/:alarms")
in_alarm = lambda which: bool((front_end.read(which, FLAGS) or 0) & IN_ALARM)
lab.sample("h/fridge temp " + ("99" if CONTROL else "12"))
until("the alarm", lambda: lab.alarms("no reading of temp" if CONTROL else "vaccines are at risk"))
until("the server to count it", lambda: in_alarm(building))
lab.run("alarms")
good = within(10, lambda: in_alarm(device))
got = f"in-alarm is {in_alarm(device)} on 'h/fridge', and {in_alarm(point)} on 'h/fridge temp', which reads {front_end.read(point)}"
verdict(good, "the device's object is in-alarm while the device has an alarm", got)
