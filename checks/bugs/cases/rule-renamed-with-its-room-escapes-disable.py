"""The rule purge-lab-1 is disabled for 8 hours. The room is then renumbered: every "lab-1" in the site becomes "lab-101", and the devices
keep their hardware ids. The fan must stay off: either the rule stays disabled, or `apply` refuses. With --control the rule keeps its name.
"""

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab


def site(room, rule):
    return {
        "gateways.csv": "gateway\nh/gw\n",
        "devices.csv": "device,gateway,wake_period_s,on_demand,hardware_id\n"
                       f"h/{room}/co2,h/gw,1,yes,f4:ce:36:00:1a:2b:3c:01\nh/{room}/fan,h/gw,1,yes,f4:ce:36:00:1a:2b:3c:02\n",
        "points.csv": f"device,point,role,type,initial\nh/{room}/co2,ppm,sensor,number,400\nh/{room}/fan,speed,actuator,number,0\n",
        "rules/a.rules": f'rule {rule}\nwhen\n  rd h/{room}/co2 ("ppm", > 1000)\ndo\n  put h/{room}/fan ("speed", 80)\nend\n',
    }


lab = Lab(site("lab-1", "purge-lab-1"))
lab.start()
lab.devices("h/lab-1/co2", "h/lab-1/fan")
runs = lambda: '("speed", 80)' in lab.acts("h/lab-1/fan")
lab.must("disable", "purge-lab-1", "--for", "8h")
lab.sample("h/lab-1/co2 ppm 1500")
until("the reading", lambda: lab.device("h/lab-1/co2")[1].get("ppm") == 1500)
need(not within(3, runs), "the disabled rule fired before the edit")
lab.write(site("lab-101", "purge-lab-1" if CONTROL else "purge-lab-101"))
lab.run("apply", "site")
code, fired = lab.code, within(6, runs)
lab.run("alarms")
verdict(not fired, "the fan stays off", f"`apply` exited with {code}, and the renamed rule ran the fan at 80" if fired else "the fan stays off")
