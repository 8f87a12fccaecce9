"""A commit starts a pump, and then a heater. A power cut takes the pump's drive and its valve just at the write. The valve stays away, so
an interlock keeps the pump waiting. A `safety` hold then stops the pump for 3 s. Neither it nor the heater may start.
With --control there is no hold."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.modbus import Drive

COMMAND = (1, "holding", 0)


class Pump(Drive):
    def answer(self, unit, pdu):
        if pdu[0] in (6, 16) and pdu[-1] == 80 and not self.off_until:
            self.lose_power(1)
            valve.lose_power(600)
            raise ConnectionResetError
        return super().answer(unit, pdu)


pump, valve, heater = Pump(), Drive(), Drive()
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,modbus_host\n"
                   f"h/valve,h/gw,,,{valve.address}\nh/pump,h/gw,,,{pump.address}\nh/heater,h/gw,,,{heater.address}\n",
    "points.csv": "device,point,role,type,initial,register,signal\n"
                  "h/valve,position,actuator,number,0,holding 0,\nh/heater,power,actuator,number,0,holding 0,\n"
                  "h/pump,speed,actuator,number,0,holding 0,\nh/pump,starts,sensor,number,,input 0,restarts\n",
    "rules/a.rules": 'never pump-against-valve\n  h/pump ("speed", > 0)\n  h/valve ("position", < 10)\nend\n'})
lab.start()
until("the plant", lambda: all(lab.device(name)[0] == "ok" for name in ("h/valve", "h/pump", "h/heater")))
lab.commit('put h/valve ("position", 100)', key="open", deadline_ms=20000)
until("the valve", lambda: lab.parts("open") == ["applied"])
lab.commit('put h/pump ("speed", 80)\nthen\nput h/heater ("power", 100)', key="start", deadline_ms=20000)
until("the wait", lambda: lab.device("h/pump")[0] == "fault")
if not CONTROL:
    lab.commit('hold h/pump ("speed", 0) for 3s', priority="safety", deadline_ms=20000)
started = within(12, lambda: pump.words[COMMAND] or heater.words[COMMAND])
lab.run("alarms")
verdict(not started, "the pump and the heater stay off",
        f"the pump is at {pump.words[COMMAND]}, the heater at {heater.words[COMMAND]}, and the parts are {lab.parts('start')}")
