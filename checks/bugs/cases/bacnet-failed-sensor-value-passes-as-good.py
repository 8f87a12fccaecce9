"""A BACnet controller without ReadPropertyMultiple has a thermistor at 21 degrees. Its wire breaks, so that in one moment it shows -40 and
sets its fault flag. That moment is between two of the gateway's requests. A loop drives a heating valve from the reading.
The controller never shows -40 without the flag. With --control it has ReadPropertyMultiple.
"""

import time

from rig.bacnet import AI, AO, FAULT, FLAGS, Controller, Point, object_of
from rig.case import CONTROL, until, verdict
from rig.lab import Lab


class Small(Controller):
    reads_many, breaking = CONTROL, False

    def answer(self, invoke, service, asked):
        reply = super().answer(invoke, service, asked)
        if self.breaking and object_of(asked[0][1]) == (AI, 1) and any(data == bytes([FLAGS]) for _, data in asked):
            thermistor.value, thermistor.flags = -40, FAULT
        return reply


thermistor, valve = Point(21), Point(0, commandable=True)
box = Small({(AI, 1): thermistor, (AO, 1): valve})
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host\n"
                   + "".join(f"h/{name},h/gw,,,1001,{box.address}\n" for name in ("stat", "heater")),
    "points.csv": "device,point,role,type,min,max,initial,bacnet_object\nh/stat,temp,sensor,number,,,,AI1\nh/heater,valve,actuator,number,0,100,0,AO1\n",
    "rules/a.rules": 'rule heat\n  every 1s\ndo\n  rd h/stat ("temp", ?t)\n  put h/heater ("valve", min(100, max(0, (22 - ?t) * 10)))\nend\n',
})
lab.start()
until("the loop", lambda: valve.present() == 10)
time.sleep(3)
box.breaking, shown = True, []
until("the fault", lambda: thermistor.flags)
for _ in range(100):
    shown += [each for each in [lab.device("h/stat")] if [each] != shown[-1:]]
    time.sleep(0.1)
print("writes:", box.writes)
verdict(valve.present() != 100 and all(values.get("temp") != -40 for _, values in shown),
        "the sensor has no reading, -40 is never one, and the valve is not opened for it",
        f"Rouse showed {shown}, and 10 s later the valve is at {valve.present()}")
