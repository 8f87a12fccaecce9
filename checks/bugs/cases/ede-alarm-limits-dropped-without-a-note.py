"""An EDE list gives a fridge probe the alarm limits 8.25 and 2.25, in the format's columns hi-limit and low-limit.
The import must keep them somewhere, or say that it left them out. With --control the same numbers are the probe's range."""

import os

from rig.case import CONTROL, verdict
from rig.lab import Lab

RANGE, LIMITS = ("2.25;8.25", ";") if CONTROL else (";", "8.25;2.25")
lab = Lab({})
lab.write({"plant_EDE.csv": f"""PROJECT_NAME;pharmacy
VERSION_OF_LAYOUT;2.2
# keyname;device obj.-instance;object-name;object-type;object-instance;description;present-value-default;min-present-value;max-present-value;settable;supports COV;hi-limit;low-limit;state-text-reference;unit-code
pharmacy;10;pharmacy;8;10;;;;;N;N;;;;
fridge;10;fridge;0;1;Vaccine fridge;;{RANGE};N;Y;{LIMITS};;62
"""}, ".")
lab.must("import", "ede", "plant_EDE.csv", "--out", "site")
files = {name: open(lab.path("site/" + name)).read() for name in sorted(os.listdir(lab.path("site"))) if os.path.isfile(lab.path("site/" + name))}
kept, noted = any("8.25" in text for text in files.values()), "limit" in files["import-notes.txt"].lower()
verdict(kept or noted, "the limits are in the site's tables, or import-notes.txt says that they were left out", f"in any of {list(files)}: {kept}; noted: {noted}")
