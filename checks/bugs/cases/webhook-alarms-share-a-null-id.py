"""Two buildings lose their majority. The webhook's receiver tells alarms apart by `id`, as the manual says. With --control each building
raises an ordinary alarm instead."""

from rig.case import CONTROL, until, verdict
from rig.lab import Lab, tables
from rig.webhook import Hook

lab = Lab(tables("", "", "bag h/notes\nbag g/notes\n"), nodes=3)
lab.start(gateway=False)
hook = Hook()
lab.spawn("webhook", "alarms", "--webhook", hook.url)
for building, node in ("h", "c1"), ("g", "c2"):
    lab.commit(f'put {building}/notes (1); alarm "help"') if CONTROL else lab.kill(node)
told = lambda: {alarm["building"]: alarm["id"] for alarm in hook.under("opened", "") if alarm["kind"] == ("raised" if CONTROL else "leaderless")}
until("both alarms", lambda: len(told()) == 2)
verdict(len(set(told().values())) == 2, "two ids", told())
