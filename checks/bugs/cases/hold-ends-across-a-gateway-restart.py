"""An interlock forbids a Modbus pump to run against a closed valve. The pump's base value is 60, and a timed hold keeps it at 0.
A power cut takes the valve and the gateway. The gateway is back after the hold's end, and the valve stays away.
In the variant `boost` the hold is at 90 and the gateway is back at once, and the pump must slow down when the hold ends.
In `lost` the pump loses power too, and with it a hold at 90, before the gateway goes.
With --control the valve keeps its power."""

import time

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Drive

COMMAND = (1, "holding", 0)
HELD, LASTS = (90, 30) if variant("boost") else (90, 15) if variant("lost") else (0, 10)

pump, valve = Drive(), Drive()
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/valve,h/gw,,,{valve.address}\nh/pump,h/gw,,,{pump.address}\n",
    "points.csv": "device,point,role,type,initial,register,signal\n"
                  "h/valve,position,actuator,number,0,holding 0,\nh/valve,starts,sensor,number,,input 0,restarts\n"
                  "h/pump,speed,actuator,number,0,holding 0,\nh/pump,starts,sensor,number,,input 0,restarts\n",
    "rules/a.rules": 'never pump-against-valve\n  h/pump ("speed", > 0)\n  h/valve ("position", < 10)\nend\n'})
lab.start()
until("both", lambda: lab.device("h/valve")[0] == lab.device("h/pump")[0] == "ok")
lab.commit('put h/valve ("position", 100)\nthen\nput h/pump ("speed", 60)', key="start", deadline_ms=20000)
until("the pump to run", lambda: lab.parts("start") == ["applied"] * 2)
lab.commit(f'hold h/pump ("speed", {HELD}) for {LASTS}s', key="hold", deadline_ms=20000)
until("the hold", lambda: lab.parts("hold") == ["applied"])
if variant("lost") and not CONTROL:
    valve.lose_power(1000)
    pump.lose_power(0)
    until("the pump to wait for its valve", lambda: lab.device("h/pump")[0] == "fault")
lab.kill("gateway")
if not CONTROL:
    valve.lose_power(1000)
if not variant("boost"):
    time.sleep(LASTS)
lab.gateway()
if variant("boost"):
    verdict(within(LASTS + 40, lambda: pump.words[COMMAND] == 60), "the pump slows down", f"the pump stays at {pump.words[COMMAND]}")
else:
    asked = pump.requests
    until("the gateway", lambda: pump.requests > asked)
    broken = within(12, lambda: pump.words[COMMAND] > 0 and valve.words[COMMAND] < 10)
    valve.off_until = 0
    recovers = within(40, lambda: pump.words[COMMAND] == 60 and valve.words[COMMAND] == 100)
    verdict(not broken and recovers, "the pump is started again, but only once its valve is open",
            "the gateway started the pump while the valve stood at 0" if broken else f"the pump is at {pump.words[COMMAND]}")
