"""A fan with a hardware id runs at 80. One edit renames it, the next drops its rows by mistake, and `rollback 1` undoes both. The fan must
keep running. With --control the first edit does not rename it.
"""

from rig.case import CONTROL, verdict, within
from rig.lab import Lab


def site(name):
    """A lamp, and one fan with a hardware id under this name, if any."""
    return {
        "gateways.csv": "gateway\nh/gw\n",
        "devices.csv": "device,gateway,wake_period_s,on_demand,hardware_id\nh/lamp,h/gw,1,yes,\n"
                       + (f"{name},h/gw,1,yes,f4:ce:36:00:1a:2b:3c:02\n" if name else ""),
        "points.csv": "device,point,role,type,initial\nh/lamp,level,actuator,number,0\n" + (f"{name},speed,actuator,number,0\n" if name else ""),
        "rules/a.rules": "bag h/notes\n",
    }


def edit(lab, name):
    lab.write(site(name))
    lab.must("apply", "site")


lab = Lab(site("h/fan"))
lab.start()
lab.devices("h/fan")
lab.must("put", "h/fan", '("speed", 80)', "--wait")
edit(lab, "h/fan" if CONTROL else "h/exhaust-fan")
edit(lab, None)
lab.run("rollback", "1")
code, stopped = lab.code, within(12, lambda: lab.acts("h/fan")[-1] != '("speed", 80)')
verdict(not stopped, "the fan stays at 80", f"`rollback` exited with {code}, and the fan is at {lab.acts('h/fan')[-1]}")
