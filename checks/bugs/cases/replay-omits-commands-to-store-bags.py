"""A person sets a mode in a store bag, and a rule then sets a fan to 10. An edit changes that speed to 90. replay must show the difference.
--control keeps the mode on an actuator."""

from rig.case import CONTROL
from rig.lab import tables
from rig.replay import replay_a_faster_fan

BAG = "h/panel" if CONTROL else "h/state"
site = lambda speed: tables("h/fan,h/gw,1,yes,yes\nh/panel,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\nh/panel,mode,actuator,string,day\n", f"""
bag h/state holds ("mode", "day")
rule night
when
  rd {BAG} ("mode", "night")
do
  put h/fan ("speed", {speed})
end
""")
replay_a_faster_fan(site, ["h/fan", "h/panel"], f'{"put" if CONTROL else "set"} {BAG} ("mode", "night")')
