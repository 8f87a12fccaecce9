"""A sensor sets a rule off, and is then renamed. A replay of that time must play the readings that it gave under its old name.
--control keeps the name."""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

NEW = "h/co2" if CONTROL else "h/co2-1"


def site(name, speed):
    return tables(f"{name},h/gw,1,yes,yes,00:00:00:00:00:00:00:01\nh/fan,h/gw,1,yes,yes,\n", f"{name},ppm,sensor,number,400\nh/fan,speed,actuator,number,0\n",
                  f'rule air; when; rd {name} ("ppm", > 1000); do; put h/fan ("speed", {speed}); end\n', ",hardware_id")


lab = Lab(site("h/co2", 10))
is_in_the_trend = lambda ppm: lambda: f",{ppm}," in lab.run("trend", "h/co2.ppm", "--since", "1h", "--csv")
lab.start()
lab.devices("h/co2", "h/fan")
until("the first reading", is_in_the_trend(400))
lab.sample("h/co2 ppm 1200")
until("the rule", lambda: "10" in (lab.output("h/fan") or ""))
until("the high reading", is_in_the_trend(1200))
lab.sample("h/co2 ppm 500")
until("the last reading", is_in_the_trend(500))
lab.write(site(NEW, 10), "renamed")
lab.must("apply", "renamed")
lab.write(site(NEW, 90), "edit")
said = lab.run("replay", "edit", "--since", "1h")
verdict("90 instead of 10" in said and lab.code == 0, "the fan at 90 instead of 10", " ".join(said.split()))
