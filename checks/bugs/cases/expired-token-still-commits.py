"""A contractor's token sends a transaction 3 s before it expires. The transaction waits for a tuple, which comes 15 s after the expiry.
With --control the token is revoked at that moment, instead of expiring."""

import http.client
import json
import time
from datetime import datetime, timezone

from rig.case import CONTROL, need, sleep_until, verdict, within
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/fan,speed,actuator,number,0\n", "rules/a.rules": "bag h/tokens\n"})
lab.start()
lab.devices("h/fan")
end = int(time.time()) + 6
expires = datetime.fromtimestamp(end + (3600 if CONTROL else 0), timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
secret = lab.call("POST", "/v1/tokens", {"name": "contractor", "role": "operator", "expires": expires})["secret"]
sleep_until(end - 3)
link = http.client.HTTPConnection("127.0.0.1", lab.apis[1], timeout=60)
link.request("POST", "/v1/transactions?key=k&deadline_ms=25000", 'get h/tokens ("ventilation")\nput h/fan ("speed", 80)', {"Authorization": "Bearer " + secret})
sleep_until(end)
if CONTROL:
    lab.run("token", "revoke", "contractor")
sleep_until(end + 15)
need(lab.call("POST", "/v1/transactions", {"key": "give", "lines": 'put h/tokens ("ventilation")'}).get("outcome") == "committed", "the put failed")
answer = json.loads(link.getresponse().read())
moved = within(4, lambda: "80" in str(lab.output("h/fan")))
verdict(not moved and answer.get("outcome") != "committed", "15 s after its end, the token changes nothing",
        f"{answer.get('outcome') or answer.get('error')} at {answer.get('decided')}, for a token that expires at {expires}; the fan {'moved' if moved else 'stood still'}")
