"""The only coordinator is frozen, four times, and the webhook's `cluster-down` is timed from the question that went unanswered, which is the
alarm's own `since`. With --control the coordinator is killed instead.
"""

import signal
import time

from rig.case import CONTROL, moment, until, verdict
from rig.lab import Lab
from rig.webhook import Hook

TEXT = "cannot be read"
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/co2,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/co2,ppm,sensor,number,400\n",
})
lab.start(gateway=False)
hook, delays = Hook(), []
lab.spawn("webhook", "alarms", "--webhook", hook.url)
until("the webhook", lambda: hook.posts)
for turn in range(4):
    hook.posts.clear()
    lab.kill("c1") if CONTROL else lab.procs["c1"].send_signal(signal.SIGSTOP)
    until("cluster-down", lambda: hook.under("opened", TEXT))
    since = hook.under("opened", TEXT)[0]["since"]
    delays.append(round(time.time() - moment(since), 2))
    lab.coordinator(1) if CONTROL else lab.procs["c1"].send_signal(signal.SIGCONT)
    until("its end", lambda: hook.under("cleared", TEXT))
verdict(min(delays) <= 6, "at least once within 5 s, plus the second between posts", f"{delays} s")
