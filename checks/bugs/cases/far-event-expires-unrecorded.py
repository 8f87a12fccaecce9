"""A rule takes each badge in building b, shows it on a Modbus sign, and counts it in building a. Its last firing has aborted, so it
runs one at a time. Another rule claims badge 1, and waits for a slow Modbus door until that badge expires. Meanwhile the first rule
has gone on to badge 2. It must have some record of badge 1. With --control it counts in building b."""

import time

from rig.case import CONTROL, sleep_until, staged, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment


class Slow(Equipment):
    until = 0

    def answer(self, unit, pdu):
        sleep_until(self.until)
        return super().answer(unit, pdu)


door, sign, COUNTER = Slow(), Slow(), "b/census" if CONTROL else "a/census"
lab = Lab({
    "gateways.csv": "gateway\nb/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mains,modbus_host,modbus_timeout_s\n"
                   f"b/door,b/gw,,,,{door.address},5\nb/sign,b/gw,,,,{sign.address},5\nb/reader,b/gw,1,yes,yes,,\n",
    "points.csv": "device,point,role,type,min,max,initial,register,expires_s\nb/door,open,actuator,boolean,,,false,coil 0,\n"
                  "b/sign,shows,actuator,number,0,100,0,holding 0,\nb/reader,badge,event,number,,,,,2\n",
    "rules/a.rules": f"""
bag a/census holds ("count", 0)
bag b/census holds ("count", 0)
rule admit
  priority manual
when
  get b/reader ("badge", 1)
do
  put b/door ("open", true)
end
rule tally
when
  get b/reader ("badge", ?id)
do
  put b/sign ("shows", 1)
  get {COUNTER} ("count", ?n)
  put {COUNTER} ("count", ?n + 1)
end
"""})
records = lambda: [line.split(None, 1)[1] for line in lab.run("history", quiet=True).splitlines() if "  tally  " in line]
count = lambda: lab.call("GET", "/v1/bags/" + COUNTER)["entries"][0]["tuple"][1]
healthy = lambda: until("the equipment", lambda: lab.device("b/door")[0] == lab.device("b/sign")[0] == "ok")
lab.start()
lab.devices("b/reader")
judged = 0
for trial in range(4):
    healthy()
    time.sleep(3)
    sign.until = time.time() + 2.5
    lab.sample("b/reader badge 9")
    time.sleep(10)
    healthy()
    before, counted, door.until = len(records()), count(), time.time() + 3
    lab.sample("b/reader badge 1")
    time.sleep(1)
    lab.sample("b/reader badge 2")
    time.sleep(4)
    staged(not door.words[1, "coil", 0], "the other rule took the badge")
    if count() == counted + 2:
        continue
    judged += 1
    good = within(20, lambda: len(records()) >= before + 2)
    new = records()[before:]
    if not good:
        break
lab.run("history")
staged(judged, "badge 1 never expired")
verdict(good, "tally has a record for each of the two badges", f"badge 1 expired, and it has {new}")
