"""An interlock forbids a Modbus pump to run against a closed Modbus valve. Both show restarts by a `signal`. The valve is open and the
pump runs. A power cut clears the registers of both. The pump's drive is back at once, and the valve's controller 10 s later.
In the variant `exempt` the interlock exempts a rule, which never fires. With --control only the pump restarts."""

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab
from rig.modbus import Drive

COMMAND = (1, "holding", 0)
EXEMPTION = 'exempt flood\nend\nbag h/floods\nrule flood; priority safety; when; rd h/floods (_); do; put h/pump ("speed", 100); end\n'

pump, valve = Drive(), Drive()
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,modbus_host\nh/valve,h/gw,,,{valve.address}\nh/pump,h/gw,,,{pump.address}\n",
    "points.csv": "device,point,role,type,initial,register,signal\n"
                  "h/valve,position,actuator,number,0,holding 0,\nh/valve,starts,sensor,number,,input 0,restarts\n"
                  "h/pump,speed,actuator,number,0,holding 0,\nh/pump,starts,sensor,number,,input 0,restarts\n",
    "rules/a.rules": 'never pump-against-valve\n  h/pump ("speed", > 0)\n  h/valve ("position", < 10)\n'
                     + (EXEMPTION if variant("exempt") else "end\n")})
lab.start()
until("both", lambda: lab.device("h/valve")[0] == lab.device("h/pump")[0] == "ok")
lab.commit('put h/valve ("position", 100)\nthen\nput h/pump ("speed", 80)', key="start", deadline_ms=20000)
until("the pump to run", lambda: lab.parts("start") == ["applied"] * 2)
pump.lose_power(6)
if not CONTROL:
    valve.lose_power(16)
broken = within(25, lambda: pump.words[COMMAND] > 0 and valve.words[COMMAND] < 10)
lab.run("alarms")
recovers = within(40, lambda: pump.words[COMMAND] == 80 and valve.words[COMMAND] == 100)
verdict(not broken and recovers, "the pump is started again, but only once its valve is open",
        "the gateway started the pump while the valve stood at 0" if broken else f"the pump is at {pump.words[COMMAND]}")
