"""A point has a name with dots, as 'rouse import' and 'rouse discover' keep them from a controller: B1.AHU01.SAT.PV.
Its trend is asked for under the name that 'rouse points' prints. With --control the name has one dot fewer."""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables

POINT = "AHU01.SAT.PV" if CONTROL else "B1.AHU01.SAT.PV"
lab = Lab(tables("h/ahu,h/gw,1,yes,yes\n", f"h/ahu,{POINT},sensor,number,13\n", "bag h/notes\n"))
lab.start()
lab.devices("h/ahu")
lab.sample(f"h/ahu {POINT} 17.25")
until("the reading", lambda: lab.device("h/ahu")[1].get(POINT) == 17.25)
name = lab.run("points", "h").splitlines()[1].split()[0]
said = lab.run("trend", name, "--since", "1h")
verdict(lab.code == 0 and "17.25" in said, f"the trend of {name} has the reading 17.25", f"exit {lab.code}: {said.strip().splitlines()[-1]}")
