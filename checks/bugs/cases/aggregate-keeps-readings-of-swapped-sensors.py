"""Two thermostats were fitted in each other's wards, and an edit swaps their hardware ids. The aggregate of each ward must then follow
the readings that its devices show. --control gives the two units fresh names in the right wards."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables


def site(hot, cool):
    return tables(f"{hot},h/gw,1,yes,yes,00:00:00:00:00:00:00:01\n{cool},h/gw,1,yes,yes,00:00:00:00:00:00:00:02\n"
                  "h/ward-3/ahu,h/gw,1,yes,yes,\nh/ward-4/ahu,h/gw,1,yes,yes,\n",
                  f"{hot},temp,sensor,number,20\n{cool},temp,sensor,number,20\nh/ward-3/ahu,warmest,actuator,number,0\nh/ward-4/ahu,warmest,actuator,number,0\n", """
rule cool for ward in h/ward-*
when
  let ?warmest = max of {ward}/stat-* ("temp")
do
  put {ward}/ahu ("warmest", ?warmest)
end
""", ",hardware_id")

lab = Lab(site("h/ward-3/stat-1", "h/ward-4/stat-1"))
told = lambda: [lab.device(f"h/ward-{n}/ahu")[1].get("warmest") for n in (3, 4)]
stat = "stat-2" if CONTROL else "stat-1"
shown = lambda: [lab.device(f"h/ward-{n}/{stat}") for n in (3, 4)]
lab.start()
lab.devices("h/ward-3/stat-1", "h/ward-4/stat-1", "h/ward-3/ahu", "h/ward-4/ahu")
lab.sample("h/ward-3/stat-1 temp 30")
until("the aggregates", lambda: told() == [30, 20])
lab.write(site(f"h/ward-4/{stat}", f"h/ward-3/{stat}"))
lab.must("apply", "site")
until("the readings under their new names", lambda: shown() == [("ok", {"temp": 20}), ("ok", {"temp": 30})])
good = within(40, lambda: told() == [20, 30])
lab.run("why", "cool:h/ward-4")
got = f"the thermostats show {shown()}, and the aggregates give {told()}"
verdict(good, "the warmest of wards 3 and 4 are [20, 30]", got)
