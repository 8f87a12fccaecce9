"""A site of 80,000 devices with short names is applied to a coordinator with a heap of 300 MiB. With --control it has 8,000."""

from rig.case import CONTROL, keep_warm_up, verdict
from rig.lab import Lab, tables

keep_warm_up()
DEVICES = range(8_000 if CONTROL else 80_000)
lab = Lab(tables("", "", "bag h/notes\n"))
lab.start(gateway=False)
lab.write(tables("".join(f"h/d{n},h/g{n % 500},1,yes,yes\n" for n in DEVICES), "".join(f"h/d{n},t,sensor,number,0\n" for n in DEVICES), "bag h/notes\n")
          | {"gateways.csv": "gateway\n" + "".join(f"h/g{n}\n" for n in range(500))})
said = lab.run("apply", "site", quiet=True)
verdict(lab.procs["c1"].poll() is None and (lab.code == 0 or (not CONTROL and "too large" in said)),
        "it is applied or refused, and the coordinator runs on", said[-300:] + lab.log("c1")[-300:])
