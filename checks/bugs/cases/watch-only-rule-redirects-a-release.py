"""A reset button's rule releases a client's hold on a fan. Adding a `watch only` rule that would hold the fan must not change that.
--control leaves that rule out."""

from rig.case import CONTROL, need, until, verdict, within
from rig.lab import Lab, tables

FILES = tables("h/fan,h/gw,1,yes,yes\nh/button,h/gw,1,yes,yes\nh/co2,h/gw,1,yes,yes\n",
               "h/fan,speed,actuator,number,55\nh/button,reset,event,number,\nh/co2,ppm,sensor,number,400\n", """
rule back-to-auto
  priority manual
when
  get h/button ("reset", _)
do
  release h/fan ("speed")
end
""")
TRIAL = """
rule boost
  priority manual
  watch only
when
  rd h/co2 ("ppm", > 1500)
do
  hold h/fan ("speed", 100) for 30m
end
"""
lab = Lab(FILES)
lab.start()
lab.devices("h/fan", "h/button", "h/co2")

def is_released(press):
    lab.commit('hold h/fan ("speed", 0)', priority="manual")
    until("the fan to stop", lambda: "55" not in (lab.output("h/fan") or "55"))
    lab.sample(f"h/button reset {press}")
    return within(30, lambda: "55" in lab.output("h/fan"))

need(is_released(1), "the button never worked")
lab.write({"rules/trial.rules": "# nothing\n" if CONTROL else TRIAL})
lab.run("plan", "site")
lab.run("apply", "site")
good, fan = is_released(2), lab.output("h/fan")
verdict(good, "the button still ends the hold, and the fan returns to 55", f"the fan is at {fan}")
