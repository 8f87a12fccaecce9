"""Six of a cell's seven devices are meters behind one Modbus bridge, which dies. Then the seventh, a smoke detector that still
reports, breaks. With --control the bridge stays up."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Drive

bridge, METERS = Drive(), range(1, 7)
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,modbus_host,modbus_unit,modbus_timeout_s\nh/smoke,h/gw,1,yes,,,\n"
                   + "".join(f"h/meter-{unit},h/gw,,,{bridge.address},{unit},0.5\n" for unit in METERS),
    "points.csv": "device,point,role,type,min,max,initial,register\nh/smoke,level,sensor,number,0,100,0,\n"
                  + "".join(f"h/meter-{unit},watts,sensor,number,,,,input 5\n" for unit in METERS),
    "rules/a.rules": 'rule fire; priority safety; when; rd h/smoke ("level", > 50); do; alarm "fire"; end\n'})
lab.start()
lab.devices("h/smoke")
if not CONTROL:
    bridge.lose_power(600)
    until("the cell's alarm", lambda: lab.alarms("most devices"))
lab.sample("h/smoke level 999")
until("the fault", lambda: lab.device("h/smoke")[0] == "fault")
verdict(within(15, lambda: lab.alarms("no reading of level") and lab.alarms("the rule needs h/smoke")),
        "the alarms `fault` and `safety`", lab.run("alarms", quiet=True))
