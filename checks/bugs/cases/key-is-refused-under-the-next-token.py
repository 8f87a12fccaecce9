"""A program commits a transaction with a `hold` line, and its token then expires. It does as the manual says for a 401: it sends the
same key and the same lines with another token. With --control the line is a `put`."""

from rig.case import CONTROL, need, staged, until, verdict
from rig.lab import Lab

lab = Lab({"gateways.csv": "gateway\nh/gw\n",
          "devices.csv": "device,gateway,wake_period_s,on_demand\nh/pump,h/gw,1,yes\n",
          "points.csv": "device,point,role,type,initial\nh/pump,on,actuator,boolean,false\n",
          "rules/a.rules": 'bag h/doses holds ("dose"), ("dose")\n'})
lab.start()
lab.devices("h/pump")
def token(name, life):
    said = lab.run("token", "create", name, "--role", "operator", "--expires", life, quiet=True)
    need(lab.code == 0, said)
    return said.split()[-1]
def send(secret):
    lab.env["ROUSE_TOKEN"] = secret
    return lab.run("txn", "--key", "dose-17", 'get h/doses ("dose")', 'put h/pump ("on", true)' if CONTROL else 'hold h/pump ("on", true) for 2s')
new, old = token("dosing-february", "30d"), token("dosing-january", "15s")
first = send(old)
staged("expired" not in first, first)
need(lab.code == 0, first)
until("the token to expire", lambda: lab.request("GET", "/v1/me", token=old)[0] == 401)
again = send(new)
code = lab.code
verdict(code == 0 and again.split()[:2] == first.split()[:2], f"the same key and lines give the same outcome, `{first.splitlines()[0]}`",
        f"exit {code}: {again.splitlines()[0]}")
