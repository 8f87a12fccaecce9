"""A button is pressed while its rule's token is lent. A safety put then shuts the gas, and the token returns. The press is older than
the put, so the gas must stay shut. With --edited the press is superseded first, and its rule then gets another deadline.
With --control the button is pressed after the put, and the gas must open."""

from rig.case import CONTROL, until, variant, verdict, within
from rig.lab import Lab, tables

EDITED = variant("edited")
RULE = """bag h/tokens
rule cook; deadline %s; when; get h/button ("pressed", _); %s put h/gas ("open", true); end
"""
TOKEN = "do; rd h/tokens (_);" if EDITED else "get h/tokens (_); do;"
lab = Lab(tables("h/button,h/gw,1,yes,yes\nh/gas,h/gw,1,yes,yes\n",
                 "h/button,pressed,event,boolean,\nh/gas,open,actuator,boolean,false\n", RULE % ("2s", TOKEN)))
lab.start()
lab.devices("h/button", "h/gas")
secret = lab.call("POST", "/v1/tokens", {"name": "guard", "role": "operator", "safety": True})["secret"]


def press():
    lab.sample("h/button pressed true")
    until("the press", lambda: lab.bag("h/button"))


def shut():
    lab.must("txn", 'put h/gas ("open", false)', "--priority", "safety", "--token", secret, "--wait")


def superseded():
    return [row for row in lab.call("GET", "/v1/history?building=h")["decisions"] if row["reason"] == "superseded"]


for step in (shut, press) if CONTROL else (press, shut):
    step()
if EDITED:
    until("the press to be superseded", lambda: CONTROL or superseded())
before = len(superseded())
if EDITED:
    lab.write({"rules/plant.rules": RULE % ("3s", TOKEN)})
    lab.must("apply", "site")
lab.commit("put h/tokens (1)")
is_open = lambda: "true" in str(lab.output("h/gas"))
within(20, lambda: is_open() or len(superseded()) > before)
verdict(is_open() == CONTROL, "the gas opens only for a press that is newer than the safety put", f"the gas did {lab.acts('h/gas')}")
