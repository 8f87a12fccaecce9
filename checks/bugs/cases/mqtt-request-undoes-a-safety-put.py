"""A request to open the gas is published while the bridge is down, and a safety put shuts the gas. The bridge starts, and the request is
published again. The gas must stay shut until a request names the put. With --control there is no put, and the gas must open."""

import json

from rig.case import CONTROL, until, verdict, within
from rig.lab import Lab, tables
from rig.mqtt import PORT, Client, retained, start_broker, subscriptions

OPEN = 'put h/gas ("open", true)'


def ask(key, lines):
    client.publish(f"rouse/transactions/{key}", lines)
    return json.loads(until("an answer", lambda: dict(client.seen).get(f"rouse/answers/{key}")))


lab = Lab(tables("h/gas,h/gw,1,yes,yes\n", "h/gas,open,actuator,boolean,false\n", "bag h/notes\n"))
start_broker()
lab.start()
lab.devices("h/gas")
client = Client("kitchen", "rouse/answers/#")
client.publish("rouse/transactions/open", OPEN)
shut = [] if CONTROL else [lab.commit('put h/gas ("open", false)', priority="safety")["txn"]]
lab.spawn("bridge", "mqtt", f"mqtt://127.0.0.1:{PORT}", "--accept-transactions")
until("the bridge", lambda: subscriptions("rouse/transactions/+") and retained().get("rouse/status") == "online")
first = ask("open", OPEN)
stayed_shut = CONTROL or (first["outcome"] == "aborted" and first.get("latched_by") == shut)
if stayed_shut and not CONTROL:
    ask("reset", f"resets {shut[0]}\n{OPEN}")
verdict(stayed_shut and within(20, lambda: "true" in str(lab.output("h/gas"))), "the gas opens only for a request that names the safety put",
        f"{lab.acts('h/gas')} {first}")
