"""`rouse set` is given a number within the limit of 20 and 18 digits, and one past it. With --control a `set` line is given them."""

from rig.case import CONTROL, verdict
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/meter,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/meter,flow,sensor,number,0\n",
          "rules/a.rules": 'setpoint h/share holds 0.5 in 0..1 "ratio"\n'})
lab.start(gateway=False)
def give(number):
    lab.run(*(("txn", f'set h/share ("value", {number})') if CONTROL else ("set", "h/share", number)), "--why", "balancing")
    return lab.code, lab.run("rd", "h/share", "(_)", quiet=True).strip()
exact, long = give("0.333333333333333333"), give("0.1234567890123456789012")
verdict(exact == (0, "(0.333333333333333333)") and long[0] != 0, "0.333333333333333333 is stored as given, and a number with 22 decimals is refused",
        f"the first: exit {exact[0]}, stored {exact[1]}; the second: exit {long[0]}, stored {long[1]}")
