"""A purge starts a lab's fan, `where has` one, and opens its damper. The fan is put out of service, so the rule loses that line.
`rouse check` must list the line. With --control the line has no `where has`."""

import time

from rig.case import CONTROL, verdict, within
from rig.lab import Lab, tables


def site(out):
    return tables(f"h/lab/co2,h/gw,1,yes,yes,\nh/lab/fan,h/gw,1,yes,yes,{out}\nh/lab/damper,h/gw,1,yes,yes,\n",
                  "h/lab/co2,ppm,sensor,number,400\nh/lab/fan,speed,actuator,number,0\nh/lab/damper,position,actuator,number,0\n", """\
rule purge for z in h/lab*
  priority safety
when
  rd {z}/co2 ("ppm", > 1000)
do
  put {z}/fan ("speed", 80)""" + ("" if CONTROL else " where has {z}/fan") + """
  put {z}/damper ("position", 100)
end
""", ",out_of_service")

lab = Lab(site(""))
lab.start()
lab.devices("h/lab/co2", "h/lab/fan", "h/lab/damper")
lab.write(site("yes"))
said = lab.run("check", "site")
lab.run("plan", "site")
lab.run("apply", "site")
lab.sample("h/lab/co2 ppm 1500")
within(5, lambda: lab.acts("h/lab/damper"))
time.sleep(1)
lab.run("alarms")
moved = f"the damper did {lab.acts('h/lab/damper')}, and the fan {lab.acts('h/lab/fan')}"
verdict(any("plant.rules" in line and "h/lab/fan" in line for line in said.splitlines()),
        "`check` names the line of the rule and h/lab/fan", f"`check` says {said.strip()!r}; {moved}")
