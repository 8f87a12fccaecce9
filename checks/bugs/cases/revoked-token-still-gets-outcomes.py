"""A token follows the stream of outcomes, and is revoked. Once that has been answered, an admin commits a tuple. This is done eight times.
With --control the admin first waits for the stream to end.
"""

import http.client
import threading

from rig.case import CONTROL, need, until, verdict
from rig.lab import Lab

lab = Lab({
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/co2,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/co2,ppm,sensor,number,400\n",
    "rules/a.rules": "bag h/notes\n",
})
lab.start(gateway=False)
leaks = 0
for turn in range(8):
    secret = lab.call("POST", "/v1/tokens", {"name": f"reader-{turn}", "role": "viewer"})["secret"]
    link = http.client.HTTPConnection("127.0.0.1", lab.apis[1], timeout=30)
    link.request("GET", "/v1/outcomes", headers={"Authorization": "Bearer " + secret})
    stream, lines = link.getresponse(), []
    reader = threading.Thread(target=lambda: [lines.append(line.decode()) for line in stream], daemon=True)
    reader.start()
    until("the stream's position", lambda: "event: position\n" in lines)
    need(lab.call("DELETE", f"/v1/tokens/reader-{turn}").get("name"), "the revocation failed")
    if CONTROL:
        reader.join(30)
    lab.commit(f'put h/notes ("after", {turn})', key=f"k{turn}")
    reader.join(30)
    leaks += any(f'"key":"k{turn}"' in line for line in lines)
verdict(not leaks, "no stream has a transaction that was sent after its token's revocation was answered", f"{leaks} of 8 had it")
