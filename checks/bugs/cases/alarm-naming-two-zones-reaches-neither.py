"""A safety rule's alarm says "smoke between h/ward-a and h/ward-b". Each ward has a token for its own zone.
With --control the text names only h/ward-a.
"""

from rig.case import CONTROL, need, until, verdict
from rig.lab import Lab

TEXT = "smoke in h/ward-a" if CONTROL else "smoke between h/ward-a and h/ward-b"
lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/ward-a/detector,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/ward-a/detector,smoke,sensor,boolean,false\n",
    "rules/a.rules": f'bag h/ward-b/notes\nrule corridor; priority safety; when; rd h/ward-a/detector ("smoke", true); do; alarm "{TEXT}"; end\n',
})
lab.start()
lab.devices("h/ward-a/detector")
secrets = {ward: lab.call("POST", "/v1/tokens", {"name": ward, "role": f"operator@h/{ward}"})["secret"]
           for ward in ("ward-a", "ward-b") if ward in TEXT}
lab.sample("h/ward-a/detector smoke true")
until("the alarm", lambda: lab.alarms(TEXT))
lab.run("alarms")
seen = {}
for ward, secret in secrets.items():
    seen[ward] = lab.run("alarms", "--token", secret, quiet=True).strip()
    need(lab.code == 0, seen[ward])
verdict(all("corridor" in said for said in seen.values()), "each ward that the text names sees the alarm", seen)
