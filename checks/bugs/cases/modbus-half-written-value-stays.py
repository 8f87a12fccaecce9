"""A drive has only function 6, so its 32-bit setpoint is written a word at a time. The setpoint goes from 60 to 70, and the
request for the second word gets lost once. Nobody else writes. With --kill the gateway is killed there instead, and started again.
With --control the same fault comes before the first word.
"""

from rig.case import CONTROL, need, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment


class Drive(Equipment):
    armed = False

    def serve(self, link):
        while True:
            request = self.request(link)
            if self.armed and request[2][:3] == bytes([6, 0, 0 if CONTROL else 1]):
                if variant("kill"):
                    lab.kill("gateway")
                self.armed = False
            else:
                link.sendall(self.reply(*request))

    def answer(self, unit, pdu):
        return bytes([0x90, 1]) if pdu[0] == 16 else super().answer(unit, pdu)


drive = Drive()
speed = lambda: (drive.words[1, "holding", 0] << 16 | drive.words[1, "holding", 1]) / 1000
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,h/gw,,,{drive.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,register,data_type,word_order,scale\n"
                  "h/fan,speed,actuator,number,0,100,,holding 0,uint32,high-first,0.001\n",
    "rules/a.rules": "bag h/notes\n",
})
def put(key, value):
    answer = lab.call("POST", "/v1/transactions", {"key": key, "lines": f'put h/fan ("speed", {value})'})
    need(answer.get("outcome") == "committed", f"the transaction did not commit: {answer}")
state = lambda key: lab.call("GET", f"/v1/transactions?key={key}&building=h")["parts"][0]["state"]
lab.start()
until("the drive", lambda: lab.device("h/fan")[0] == "ok")
put("first", 60)
until("the first command", lambda: state("first") == "applied" and speed() == 60)
drive.armed = True
put("second", 70)
until("the fault", lambda: not drive.armed)
if variant("kill"):
    lab.gateway()
within(35, lambda: state("second") == "applied" and lab.device("h/fan")[0] == "ok")
part, health = state("second"), lab.device("h/fan")[0]
lab.run("alarms")
print("writes:", drive.writes, *(line for line in lab.log("gateway").splitlines() if "h/fan" in line), sep="\n")
verdict(speed() == 70 and part == "applied" and health == "ok", "the drive is at 70, its part is applied, and its health is ok",
        f"it is at {speed()} (max 100), its part is {part}, and its health is {health}")
