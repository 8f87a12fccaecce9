"""One rule raises an alarm for each call, and names its room. Somebody shelves the alarm of one room's faulty button.
Then another room calls. With --control nothing is shelved."""

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/panel,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/panel,temp,sensor,number,4\n",
          "rules/a.rules": 'bag h/calls\nrule call; when; get h/calls (?room); do; alarm "emergency call from", ?room; end\n'})
lab.start(gateway=False)
hook = Hook()
lab.spawn("webhook", "alarms", "--webhook", hook.url)
def ring(room):
    until("the call", lambda: lab.call("POST", "/v1/transactions", {"key": room, "lines": f'put h/calls ("{room}")'}).get("outcome") == "committed", 20)
    until("its alarm", lambda: lab.alarms(room), 20)
ring("storeroom")
until("the post", lambda: hook.under("opened", "storeroom"))
first = lab.alarms("storeroom")[0]["id"]
if not CONTROL:
    lab.must("alarms", "--shelve", f"h:{first}", "--for", "8h", "--why", "the storeroom's button is faulty")
ring("theatre")
told = within(30, lambda: hook.under("opened", "theatre"))
second = lab.alarms("theatre")[0]
lab.run("alarms")
verdict(told, f"the theatre's alarm h:{second['id']}, which nobody shelved, is posted under `opened`",
        "it was posted" if told else f"it was never posted; its `shelved` is {second.get('shelved')}")
