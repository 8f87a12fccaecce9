"""All coordinators come back with disks from while a `momentary` dose waited after `then`. The leader is restarted before the pause that the
manual asks for. The dose must not be given again. With --control the leader stays.
"""

import shutil
import signal

from rig.case import CONTROL, staged, until, verdict, within
from rig.lab import Lab, tables

files = tables("h/valve,h/gw,1,yes,yes\nh/pump,h/gw,1,yes,yes\n", "", "bag h/notes\n")
files["points.csv"] = "device,point,role,type,initial,momentary\nh/valve,open,actuator,number,0,\nh/pump,dose,actuator,number,0,yes\n"
lab = Lab(files, nodes=3)
doses = lambda: lab.acts("h/pump").count('("dose", 5)')
status = lambda: lab.call("GET", "/v1/status")


def restart_all_after_copying(source, target):
    for n in lab.apis:
        lab.kill(f"c{n}")
    for n in lab.apis:
        shutil.rmtree(lab.path(f"{target}{n}"), ignore_errors=True)
        shutil.copytree(lab.path(f"{source}{n}"), lab.path(f"{target}{n}"))
        lab.coordinator(n)
    until("a commit", lambda: lab.txn("put h/notes (1)").get("outcome") == "committed")


lab.start()
lab.devices("h/valve", "h/pump")
until("three replicas", lambda: all(node["safe_to_restart"] for node in status()["coordinators"]))
lab.commit("".join(f'put h/valve ("open", {step})\nthen\n' for step in (25, 50, 100)) + 'put h/pump ("dose", 5)', key="k")
lab.procs["devices"].send_signal(signal.SIGSTOP)
restart_all_after_copying("data", "old")
staged(lab.output("h/valve") != '("open", 100)', "the dose did not wait")
lab.procs["devices"].send_signal(signal.SIGCONT)
until("the dose", doses)
lab.kill("gateway")
restart_all_after_copying("old", "data")
if not CONTROL:
    leader = int(until("a leader", lambda: status().get("buildings", [{}])[0].get("leader"))[-1])
    lab.kill(f"c{leader}", signal.SIGTERM)
    lab.coordinator(leader)
lab.must("pause", "h", "--why", "old disks", "--patience", "150")
lab.gateway()
lab.must("resume", "h", "--yes")
until("the commit to be over", lambda: (parts := lab.parts("k")) and set(parts) <= {"applied", "dropped"})
within(3, lambda: doses() > 1)
verdict(doses() == 1, "one dose", f"{doses()} doses")
