"""A building has 2,000 alarms for refused badges that nobody has acknowledged. Then a safety rule raises an alarm that is routed to the
fire desk. In the variant `normal` the rule has the usual priority. With --control there are 100."""

from rig.case import CONTROL, keep_warm_up, until, variant, verdict, within
from rig.lab import Lab, tables
from rig.webhook import Hook

keep_warm_up()
PRIORITY = "normal" if variant("normal") else "safety"
lab = Lab(tables("h/door,h/gw,1,yes,yes\n", "h/door,open,sensor,boolean,false\n",
                 f'bag h/smoke\nbag h/notes\nrule fire; priority {PRIORITY}; when; rd h/smoke (_); do; alarm "fire"; end\n')
          | {"alarms.csv": "alarm,route\nfire,desk\nunserved,desk\n"})
lab.start(gateway=False)
for batch in range(1 if CONTROL else 20):
    lab.commit("put h/notes (1); " + "; ".join(f'alarm "badge refused:", {100 * batch + badge}' for badge in range(100)))
desk = Hook()
lab.spawn("webhook", "alarms", "--webhook", desk.url, "--route", "desk")
until("the webhook", lambda: desk.under("opened", "no gateway serves"))
lab.commit("put h/smoke (1)")
told = within(20, lambda: desk.under("opened", "fire") or (PRIORITY == "normal" and desk.under("opened", "more alarms were raised")))
verdict(told, "the desk is called", desk.posts)
