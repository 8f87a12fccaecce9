"""A duct has the limits 500 and 50, and a deadband of 25. The pressure goes high, and then falls to 60, which is inside both limits
and 440 below the one that it passed. The high alarm must return to normal. With --control it falls to 80."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/duct,h/gw,1,yes,yes\n", "h/duct,pa,sensor,number,250\n", "bag h/notes\n")
FILES["alarms.csv"] = "alarm,for,point,above,below,delay,deadband,text\nstatic,h/duct,pa,500,50,2s,25,duct pressure\n"
LOW = 80 if CONTROL else 60
lab = Lab(FILES)
lab.start()
lab.devices("h/duct")
lab.sample("h/duct pa 620")
until("the high alarm", lambda: lab.alarms("above 500"))
lab.sample(f"h/duct pa {LOW}")
until("the new reading", lambda: lab.device("h/duct")[1].get("pa") == LOW)
within(20, lambda: not any(alarm["active"] for alarm in lab.alarms("above 500")))
listed = " ".join(lab.run("alarms").strip().splitlines()[-1].split())
verdict(" active " not in listed, f"at {LOW} the alarm 'above 500' has returned", listed)
