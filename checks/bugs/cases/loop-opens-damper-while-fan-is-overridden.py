"""A loop commands a Modbus fan and a wireless damper together. Somebody stops the fan at its panel, and Rouse shows the
override for five seconds. Then the demand rises. The damper must stay shut, as it does for a client with the same two lines.
With --control the same lines are in an ordinary rule instead of a loop."""

import time

from rig.case import CONTROL, need, say, until, verdict, within
from rig.lab import Lab
from rig.modbus import Equipment

drive, SPEED = Equipment(), (1, "holding", 0)
HEAD = "when\n  let ?p = setpoint h/demand\ndo\n" if CONTROL else "  every 1s\ndo\n  let ?p = setpoint h/demand\n"
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": f"device,gateway,wake_period_s,on_demand,mains,modbus_host\nh/fan,h/gw,,,,{drive.address}\nh/damper,h/gw,1,yes,yes,\n",
    "points.csv": "device,point,role,type,min,max,initial,register\nh/fan,speed,actuator,number,0,100,0,holding 0\nh/damper,position,actuator,number,0,100,0,\n",
    "rules/a.rules": 'setpoint h/demand holds 0 in 0..100 "%"\nrule ventilate\n' + HEAD + '  put h/fan ("speed", 80)\n  put h/damper ("position", ?p)\nend\n',
})
lab.start()
lab.devices("h/damper")
until("the fan", lambda: drive.words[SPEED] == 80 and lab.device("h/fan")[0] == "ok")
time.sleep(3)
drive.words[SPEED] = 0
until("the override", lambda: lab.device("h/fan")[0] == "override")
say("the fan was stopped at its panel, and shows override")
time.sleep(5)
need(lab.txn('put h/fan ("speed", 80); put h/damper ("position", 100)').get("outcome") != "committed", "a client's lines committed")
lab.commit('set h/demand ("value", 100)', why="more air")
opened = within(12, lambda: "100" in (lab.output("h/damper") or ""))
time.sleep(3)
lab.run("history", "ventilate")
got = f"the damper last did {lab.output('h/damper')}; the fan runs at {drive.words[SPEED]} and shows {lab.device('h/fan')[0]}"
verdict(not opened or drive.words[SPEED] == 80, "the damper does not open while the fan of the same rule is known to be stopped", got)
