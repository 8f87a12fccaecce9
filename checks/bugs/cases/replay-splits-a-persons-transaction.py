"""A person opens a valve and then starts a pump, in one transaction with then, as an interlock demands. A rule sets a fan to 10 while the
pump runs. An edit changes that speed to 90. replay must show the difference. --control sends two transactions."""

from rig.case import CONTROL
from rig.lab import tables
from rig.replay import replay_a_faster_fan

site = lambda speed: tables("h/fan,h/gw,1,yes,yes\nh/pump,h/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\n",
                            "h/fan,speed,actuator,number,0\nh/pump,speed,actuator,number,0\nh/valve,position,actuator,number,0\n", f"""
never pump-against-valve
  h/pump ("speed", > 0)
  h/valve ("position", < 10)
end
rule cool
when
  rd h/pump ("speed", > 0)
do
  put h/fan ("speed", {speed})
end
""")
LINES = ['put h/valve ("position", 100)', 'put h/pump ("speed", 80)']
replay_a_faster_fan(site, ["h/fan", "h/pump", "h/valve"], *(LINES if CONTROL else ["; then; ".join(LINES)]))
