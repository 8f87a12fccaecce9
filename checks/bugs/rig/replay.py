"""The steps that the cases of `rouse replay` share."""

import time

from .case import until, verdict
from .lab import Lab


def replay_a_faster_fan(site, devices, *commands):
    """Has a rule run h/fan at 10, and replays that time against 90. `site` gives the files for a speed."""
    lab = Lab(site(10))
    lab.start()
    lab.devices(*devices)
    for lines in commands:
        time.sleep(3)
        lab.must("txn", "--wait", "--why", "by hand", lines)
    until("the rule to fire", lambda: "10" in (lab.output("h/fan") or ""))
    time.sleep(5)
    lab.write(site(90), "edit")
    said = lab.run("replay", "edit", "--since", "1h")
    verdict("h/fan.speed" in said or lab.code == 1, "replay shows the fan at 90 instead of 10, or says that it is incomplete", " ".join(said.split()))
