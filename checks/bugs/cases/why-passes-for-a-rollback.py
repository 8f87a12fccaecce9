"""An edit is applied with the reason "back to version 1". A bare `rollback` must undo it, and only then refuse to run again.
With --control the edit has another reason."""

from rig.case import CONTROL, verdict
from rig.lab import Lab, tables

lab = Lab(tables("h/fan,h/gw,1,yes,yes\n", "h/fan,speed,actuator,number,0\n", "bag h/notes\n"))
lab.start(gateway=False)
lab.write({"rules/more.rules": "rule one; when; rd h/notes (1); do; put h/notes (2); end\n"})
lab.must("apply", "site", "--why", "a new rule" if CONTROL else "back to version 1")
first, undone = lab.run("rollback"), lab.code == 0
second = lab.run("rollback")
verdict(undone and "is itself a rollback" in second, "one rollback, and then a refusal", first + second)
