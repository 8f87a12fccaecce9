"""A safety rule flushes a pipe during a schedule's span of one minute. The coordinator is down from just before the span until just after.
The flush must be recorded as missed, with an alarm. With --control the rule reads the same minute from the clock instead."""

import time

from rig.case import CONTROL, say, sleep_until, staged, until, verdict, within
from rig.lab import Lab, tables

lab = Lab(tables("h/valve,h/gw,1,yes,yes\n", "h/valve,open,actuator,boolean,false\n", "bag h/notes\n") | {"site.yaml": "time_zone: UTC\n"})
lab.start()
lab.devices("h/valve")
begins = (int(time.time() + 20) // 60 + 1) * 60
if (begins + 60) % 86400 == 0:  # The span must not end at midnight.
    begins += 60
at = time.gmtime(begins)
span = "-".join(time.strftime("%H:%M", time.gmtime(each)) for each in (begins, begins + 60))
when = f'rd clock ("hour", {at.tm_hour})\n  rd clock ("minute", {at.tm_min})' if CONTROL else "rd h/flushing (true)"
lab.write({"rules/plant.rules": f'bag h/notes\nschedule h/flushing holds "mon-sun {span}"\n'
           f'rule flush\n  priority safety\nwhen\n  {when}\ndo\n  hold h/valve ("open", true) for 30s\nend\n'})
lab.must("apply", "site", quiet=True)
staged(time.time() < begins - 3, "the span began during the edit")
sleep_until(begins - 3)
lab.kill("c1")
say(f"the coordinator is down over {span}")
sleep_until(begins + 61)
lab.coordinator(1)
until("the building", lambda: lab.device("h/valve")[0] == "ok")
within(30, lambda: lab.acts("h/valve") or "missed" in str(lab.alarms("")))
history, alarms = lab.run("history", "flush"), lab.run("alarms")
fired = any("true" in act for act in lab.acts("h/valve"))
verdict(fired or ("missed" in history and "missed" in alarms), "the flush runs late, or is recorded as missed with an alarm",
        f"valve opened: {fired}; history: {history.strip()!r}; alarms: {alarms.strip()!r}")
