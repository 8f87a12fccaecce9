"""A PI loop reads the outdoor temperature through an aggregate in a building at another site. That site's coordinator dies,
or with --paused the building is paused.
The loop must then leave its valve as it is. With --control the sensor fails instead, and its building says so."""

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab, tables

lab = Lab(tables("o/stat,o/gw,1,yes,yes\nh/valve,h/gw,1,yes,yes\n", "", """
rule heat
  every 1s
  across sites
when
  let ?temp = avg of o/stat ("temp")
do
  let ?heat = pi(21 - ?temp, gain 1, integral 10s, min 0, max 100)
  put h/valve ("position", ?heat)
end
""") | {"gateways.csv": "gateway\nh/gw\no/gw\n", "buildings.csv": "building,site,replicas\no,north,1\n",
        "points.csv": "device,point,role,type,min,max,initial\no/stat,temp,sensor,number,0,50,18\nh/valve,position,actuator,number,,,0\n"}, spare=1)
lab.start(sites={2: "north"})
lab.devices("o/stat", "h/valve")
until("the loop", lambda: len(lab.acts("h/valve")) > 2)
if not CONTROL and variant("paused"):
    lab.must("pause", "o", "--why", "works")
elif not CONTROL:
    lab.kill("c2")
lab.sample("o/stat temp 999")


def rests():
    before = len(lab.acts("h/valve"))
    return not within(8, lambda: len(lab.acts("h/valve")) > before)


verdict(within(20, rests), "the valve comes to rest", f"its last moves were {lab.acts('h/valve')[-3:]}")
