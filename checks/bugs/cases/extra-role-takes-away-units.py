"""A token that is a viewer everywhere, and an operator of one building, asks for a device's unit. With --control it is only a viewer."""

import http.client

from rig.case import CONTROL, verdict
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n", "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fan,speed,actuator,number,0\n", "rules/a.rules": "bag h/notes\n"})
lab.start(gateway=False)
secret = lab.call("POST", "/v1/tokens", {"name": "night-shift", "roles": ["viewer"] if CONTROL else ["viewer", "operator@h"]})["secret"]
link = http.client.HTTPConnection("127.0.0.1", lab.apis[1], timeout=30)
link.request("GET", "/v1/unit?device=h/fan", headers={"Authorization": "Bearer " + secret})
answer = link.getresponse()
said = answer.read().decode().strip()
verdict(answer.status == 200, "200 and the unit, since the token is a viewer everywhere", f"{answer.status} {said}")
