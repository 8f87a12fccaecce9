"""The pharmacy's webhook has a token for its own zone. Its fridge's probe has a fault alarm. Then the gateway dies.
With --control the token is for the whole building.
"""

from rig.case import CONTROL, say, until, verdict, within
from rig.lab import Lab
from rig.webhook import Hook

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/pharmacy/fridge,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,min,max,initial\nh/pharmacy/fridge,temp,sensor,number,-30,50,4\n",
})
lab.start()
lab.devices("h/pharmacy/fridge")
secret = lab.call("POST", "/v1/tokens", {"name": "pharmacy", "role": "viewer@h" if CONTROL else "viewer@h/pharmacy"})["secret"]
hook = Hook()
lab.spawn("webhook", "alarms", "--webhook", hook.url, "--token", secret)

def believed():
    alarms = set()
    for post in list(hook.posts):
        alarms |= {(alarm["kind"], alarm["subject"]) for alarm in post["opened"]}
        alarms -= {(alarm["kind"], alarm["subject"]) for alarm in post["cleared"]}
    return alarms

lab.sample("h/pharmacy/fridge temp 99")
until("the fault's post", believed)
lab.kill("gateway")
until("the cell's alarm", lambda: lab.alarms("no gateway serves"))
until("the fridge to be unreachable", lambda: lab.device("h/pharmacy/fridge")[0] == "unreachable")
within(15, lambda: any(kind != "fault" for kind, _ in believed()))
lab.run("alarms")
say("as the pharmacy: " + lab.run("alarms", "--token", secret, quiet=True))
told = [(heading, alarm["kind"]) for post in hook.posts for heading, alarms in post.items() for alarm in alarms]
verdict(believed(), "the pharmacy has an open alarm while its fridge is faulty and unreachable", f"its webhook was told {told}")
