"""On a leak, a safety rule starts a Modbus extract fan, then shuts the gas, then lights a "gas is off" lamp. The fan's network fails
just after its vote, for 30 s. A comfort rule, which began to wait for the gas valve 3 s after the leak, commands it open, as it is.
When the fan returns the gas must be shut, or else the lamp must stay dark, or an alarm must tell of the lost safety command.
--control leaves the comfort rule's switch off."""

import time

from rig.case import CONTROL, say, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment


class Drive(Equipment):
    armed = cut = False

    def serve(self, link):
        while True:
            request = self.request(link)
            if self.armed and request[2][0] in (6, 16):
                self.armed, self.cut = False, True
            if not self.cut:
                link.sendall(self.reply(*request))


drive = Drive()
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,mains,modbus_host\nh/fan,h/gw,,,,{drive.address}\n"
                   + "".join(f"h/{name},h/gw,1,yes,yes,\n" for name in ("gas", "lamp", "leak", "heat")),
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,0,holding 0\n"
                  "h/gas,open,actuator,boolean,,,true,\nh/lamp,on,actuator,boolean,,,false,\n"
                  "h/leak,alarm,sensor,boolean,,,false,\nh/heat,wanted,sensor,boolean,,,false,\n",
    "rules/a.rules": """
rule leak
  priority safety
when
  rd h/leak ("alarm", true)
do
  put h/fan ("speed", 100)
then
  put h/gas ("open", false)
then
  put h/lamp ("on", true)
end
rule heating
  priority comfort
when
  rd h/heat ("wanted", true)
do
  put h/gas ("open", true)
end
"""})
lab.run("check", "site")
lab.start()
lab.devices("h/gas", "h/lamp", "h/leak", "h/heat")
until("the drive", lambda: lab.device("h/fan")[0] == "ok")
time.sleep(3)
drive.armed = True
say("the leak begins")
lab.sample("h/leak alarm true")
until("the write to the fan", lambda: drive.cut)
time.sleep(3)
if not CONTROL:
    say("heat is wanted")
    lab.sample("h/heat wanted true")
time.sleep(27)
within(0 if CONTROL else 15, lambda: "superseded" in str(lab.call("GET", "/v1/history")))
say("the fan's network returns")
drive.cut = False
until("the fan", lambda: drive.words[1, "holding", 0] == 100)
within(15, lambda: "true" in str(lab.output("h/lamp")))
time.sleep(8)
lab.run("history")
alarms = [line for line in lab.run("alarms").splitlines() if "h/gas" in line or "leak" in line]
gas, lamp = lab.output("h/gas"), lab.output("h/lamp")
verdict("false" in str(gas) or alarms, "the gas is shut, or an alarm tells that the safety command was lost",
        f"the valve last did {gas}, the lamp {lamp}, the leak lasts, and the alarms about them are {alarms}")
