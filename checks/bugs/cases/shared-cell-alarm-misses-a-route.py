"""One gateway serves two buildings. Each building's alarms have a route of their own, and each route a webhook. The gateway dies.
With --control each building has a cell of its own, and both die."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

cell = "ward/gw" if CONTROL else "annex/gw"
lab = Lab({"gateways.csv": "gateway\n" + "".join(f"{name}\n" for name in sorted({"annex/gw", cell})),
          "devices.csv": f"device,gateway,wake_period_s,on_demand\nannex/stat,annex/gw,1,yes\nward/smoke,{cell},1,yes\n",
          "points.csv": "device,point,role,type,initial\nannex/stat,temp,sensor,number,20\nward/smoke,alarm,sensor,boolean,false\n",
          "alarms.csv": "alarm,for,route\n*,annex,estates\n*,ward,nurses\n", "rules/a.rules": "bag ward/notes\n"})
lab.start()
lab.devices("annex/stat", "ward/smoke")
TEXT = "no gateway serves this cell"
until("the first alarms to clear", lambda: not lab.alarms(TEXT))
hooks = {route: Hook() for n, route in enumerate(("estates", "nurses"))}
for (route, hook), bag in zip(hooks.items(), ('annex/health (_, _)', 'ward/health (_, _)')):
    lab.spawn(route, "alarms", "--route", route, "--webhook", hook.url)
    lab.call("POST", "/v1/transactions", {"key": route, "lines": f'rd {bag}\nalarm "a test of the pager"'})
    until("the webhook of " + route, lambda: hook.under("opened", "a test of the pager"))
lab.kill("gateway")
until("both buildings' alarms", lambda: sorted(alarm["route"] for alarm in lab.alarms(TEXT)) == sorted(hooks))
within(30, lambda: all(hook.under("opened", TEXT) for hook in hooks.values()))
told = [route for route, hook in hooks.items() if hook.under("opened", TEXT)]
lab.run("alarms", "--route", "nurses")
verdict(len(told) == 2, "the critical alarm `unserved`, which the status shows with the routes estates and nurses, is posted to both", f"it was posted to {told}")
