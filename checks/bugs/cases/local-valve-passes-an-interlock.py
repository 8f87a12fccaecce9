"""An interlock forbids a pump to run against a closed Modbus valve. The valve is commanded open. A fitter then switches it to local
control, which its `signal` shows, while the register of its command stays at 100. Its position is now unknown, so a command to start
the pump must abort. In the variant `bacnet` the valve's object has the flag `overridden`. With --control the fitter also writes 0."""

from rig.bacnet import AO, OVERRIDDEN, Controller, Point
from rig.case import CONTROL, until, variant, verdict
from rig.lab import Lab
from rig.modbus import Equipment

valve, POSITION, LOCAL = Equipment(), (1, "holding", 0), (1, "discrete", 0)
output = Point(0, commandable=True)
if variant("bacnet"):
    host, points = f",1001,{Controller({(AO, 1): output}).address}", "h/valve,position,actuator,number,100,,,AO1\n"
else:
    host, points = f"{valve.address},,", "h/valve,position,actuator,number,100,holding 0,,\nh/valve,hand,sensor,boolean,,discrete 0,local,\n"
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand,mains,modbus_host,bacnet_device,bacnet_host\n"
                   f"h/valve,h/gw,,,,{host}\nh/pump,h/gw,1,yes,yes,,,\n",
    "points.csv": "device,point,role,type,initial,register,signal,bacnet_object\nh/pump,speed,actuator,number,0,,,\n" + points,
    "rules/a.rules": 'never pump-against-valve\n  h/pump ("speed", > 0)\n  h/valve ("position", < 10)\nend\n'})
lab.start()
lab.devices("h/pump")
until("the valve to open", lambda: 100 in (valve.words[POSITION], output.present()) and lab.device("h/valve")[0] == "ok")
lab.commit('put h/valve ("position", 100)', key="open", deadline_ms=20000)
until("its part", lambda: lab.parts("open") == ["applied"])
valve.words[LOCAL], output.flags = 1, OVERRIDDEN
if CONTROL:
    valve.words[POSITION] = output.slots[8] = 0
until("the override", lambda: lab.device("h/valve")[0] == "override")
lab.run("why", "pump-against-valve")
answer = lab.txn('put h/pump ("speed", 80)')
verdict("interlock" in str(answer["detail"]), "the pump is not started while the valve is in somebody's hands", f"its command {answer['outcome']}")
