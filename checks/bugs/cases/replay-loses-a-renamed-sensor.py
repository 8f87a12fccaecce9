"""A rule starts a fan on high CO2. An edit only renames the sensor, which keeps its hardware_id. replay must not say that the fan would
have stayed off. --control keeps the name, and changes the rule's threshold by 1."""

import time

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables


def site(name, most):
    return tables(f"{name},h/gw,1,yes,yes,00:00:00:00:00:00:00:01\nh/fan,h/gw,1,yes,yes,\n", f"{name},ppm,sensor,number,400\nh/fan,speed,actuator,number,0\n",
                  f'rule air; when; rd {name} ("ppm", > {most}); do; put h/fan ("speed", 80); end\n', ",hardware_id")

lab = Lab(site("h/co2", 1000))
lab.start()
lab.devices("h/co2", "h/fan")
time.sleep(3)
lab.sample("h/co2 ppm 1200")
until("the rule", lambda: lab.acts("h/fan"))
time.sleep(5)
lab.write(site("h/co2", 1001) if CONTROL else site("h/co2-1", 1000), "edit")
said = lab.run("replay", "edit", "--since", "1h")
good = "h/fan.speed" not in said or lab.code == 1
verdict(good, "no difference for the fan, or a word that the replay is incomplete", " ".join(said.split()))
