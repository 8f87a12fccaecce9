"""A request to open the gas is published while the bridge is busy with 32 others, which wait for a tuple. A safety put then shuts the gas.
The request is older, so the gas must stay shut.

With --again the others take so long that the bridge answers `unavailable`, and the request is published again, as the manual says.
With --stalled there are no others, and the link from the broker stalls meanwhile.
With --control the request is published after the put, and the gas must open."""

import time

from rig.case import CONTROL, staged, until, variant, verdict, within
from rig.lab import Lab, tables
from rig.mqtt import PORT, Client, retained, start_broker, subscriptions
from rig.wires import Wire

AGAIN, STALLED = variant("again"), variant("stalled")


class ProbedWire(Wire):
    probes = 0

    def carry(self, data, sink, is_request):
        self.probes += b"rouse/probe" in data
        super().carry(data, sink, is_request)


def answer():
    return until("an answer", lambda: dict(client.seen).get("rouse/answers/open"))


shut = lambda: lab.commit('put h/gas ("open", false)', priority="safety")
ask = lambda: client.publish("rouse/transactions/open", 'put h/gas ("open", true)')
lab = Lab(tables("h/gas,h/gw,1,yes,yes\n", "h/gas,open,actuator,boolean,false\n", "bag h/notes\n"))
start_broker()
lab.start()
lab.devices("h/gas")
link, client = ProbedWire(PORT), Client("kitchen", "rouse/answers/#")
lab.spawn("bridge", "mqtt", f"mqtt://127.0.0.1:{link.port}", "--accept-transactions")
until("the bridge", lambda: subscriptions("rouse/transactions/+") and retained().get("rouse/status") == "online")
if CONTROL:
    shut()
    before = link.probes
    until("the bridge to try its link", lambda: link.probes > before + 2)
link.stall(STALLED)
for number in range(0 if STALLED else 32):
    client.publish(f"rouse/transactions/other-{number}", {"lines": "get h/notes (1)", "deadline_ms": 6000 if AGAIN else 2000})
ask()
time.sleep(0.5)
if not CONTROL:
    shut()
    staged(not client.seen, "the bridge was free before the safety put")
link.stall(False)
if AGAIN:
    staged("unavailable" in answer(), answer())
    until("the others' answers", lambda: len(client.seen) == 33)
    client.seen.clear()
    ask()
committed = '"committed"' in answer()
staged(committed or "kept waiting" in answer(), answer())
is_open = within(20 if committed else 2, lambda: "true" in str(lab.output("h/gas")))
verdict(is_open == CONTROL, "the gas opens only for a request that is newer than the safety put", f"{lab.acts('h/gas')} {answer()}")
