"""A setpoint with a scale of 0.5 goes from 2 to 2.5, which is one step and 25%. The equipment answers that one write with
exception 04. With --lose the request gets lost instead. With --control there is no fault.
"""

from rig.case import CONTROL, need, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment


class Pump(Equipment):
    armed = False

    def serve(self, link):
        while True:
            request = self.request(link)
            if self.armed and request[2][0] in (6, 16) and variant("lose"):
                self.armed = False
            else:
                link.sendall(self.reply(*request))

    def answer(self, unit, pdu):
        if self.armed and pdu[0] in (6, 16):
            self.armed = False
            return bytes([pdu[0] | 0x80, 4])
        return super().answer(unit, pdu)


pump = Pump()
pressure = lambda: pump.words[1, "holding", 0] / 2
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/pump,h/gw,,,{pump.address}\n",
    "points.csv": "device,point,role,type,min,max,initial,register,scale\nh/pump,pressure,actuator,number,0,10,,holding 0,0.5\n",
    "rules/a.rules": "bag h/notes\n",
})
def put(key, value):
    answer = lab.call("POST", "/v1/transactions", {"key": key, "lines": f'put h/pump ("pressure", {value})'})
    need(answer.get("outcome") == "committed", f"the transaction did not commit: {answer}")
state = lambda key: lab.call("GET", f"/v1/transactions?key={key}&building=h")["parts"][0]["state"]
lab.start()
until("the pump", lambda: lab.device("h/pump")[0] == "ok")
put("first", 2)
until("the first command", lambda: state("first") == "applied" and pressure() == 2)
pump.armed = not CONTROL
put("second", 2.5)
until("the fault", lambda: not pump.armed)
within(20, lambda: state("second") == "applied" and pressure() == 2.5)
part, shown = state("second"), lab.device("h/pump")
lab.run("rd", "h/pump", '("pressure", ?p)')
lab.run("alarms")
print("writes:", pump.writes)
verdict(pressure() == 2.5 and part == "applied", "the write is made again: the pump is at 2.5, and its part is applied",
        f"it is at {pressure()}, its part is {part}, and Rouse shows {shown}")
