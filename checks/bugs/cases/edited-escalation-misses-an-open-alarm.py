"""An alarm escalates, and an edit then names another second route. With --control the site has that route from the start."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables

routes = lambda second: {"alarms.csv": f"alarm,route,escalate_after,escalate_to\nraised,ward,2s,{second}\n"}
lab = Lab(tables("", "", "bag h/notes\n") | routes("duty" if CONTROL else "on-call"))
lab.start(gateway=False)
lab.commit('put h/notes (1); alarm "help"')
until("the escalation", lambda: any(alarm["escalated_to"] for alarm in lab.alarms("help")))
lab.write(routes("duty"))
lab.must("apply", "site")
verdict(within(15, lambda: "help" in lab.run("alarms", "--route", "duty", quiet=True)), "the new route has the alarm", lab.alarms("help"))
