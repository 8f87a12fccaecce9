"""A `safety` rule needs a damper that has no wake-up receiver and has died. Meanwhile a person commands a healthy lamp in the same
cell, which must commit. With --control the rule is not set off.
"""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, Node

cluster = Cluster({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/det,h/gw,1,yes\nh/lamp,h/gw,1,yes\nh/damper,h/gw,1,no\n",
    "points.csv": "device,point,role,type,initial\nh/det,smoke,sensor,number,0\nh/lamp,level,actuator,number,0\nh/damper,shut,actuator,number,0\n",
    "rules/a.rules": 'rule smoke\n  priority safety\nwhen\n  rd h/det ("smoke", 1)\ndo\n  put h/damper ("shut", 1)\nend\n',
}, coordinators=1)
cell = cluster.devices["h/gw"]
radio = next(word for word in cell.arguments if word.startswith("--radio"))
cell.arguments.append("--elsewhere=h/damper")
damper = cluster.devices["damper"] = Node(cluster, "damper", ["devices", "site", "--data=flash-damper", radio, "--device=h/damper", "--show", "--json"])
with cluster:
    cluster.commit('put h/lamp ("level", 1)')
    damper.kill()
    if not CONTROL:
        cluster.sense("h/det", "smoke", 1)
        until("the smoke", lambda: ["smoke", 1] in cluster.bag("h/det"))
    answers, end = [], time.monotonic() + 8
    while time.monotonic() < end:
        answers.append(cluster.txn(f'put h/lamp ("level", {len(answers) + 2})'))
        time.sleep(0.5)
    failed = [answer for answer in answers if answer.get("outcome") != "committed"]
    verdict(not failed, "each command to the lamp commits", failed or "they did")
