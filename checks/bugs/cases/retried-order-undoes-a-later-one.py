"""Ann enables a rule. That takes effect, but the link to her coordinator goes silent before the answer. Bob sees that the rule is
enabled, disables it for 8 hours to work on its fan, and is answered. Ann's command then fails over to the next coordinator.
With --control the link stays sound."""

import time

from rig.case import CONTROL, ROUSE, launch, until, verdict
from rig.cluster import Cluster, site
from rig.wires import Wire


class LosingWire(Wire):
    """Once an order has passed, no answer comes back."""

    silent = False

    def carry(self, data, sink, is_request):
        self.silent |= not CONTROL and b"POST /v1/rules/disable" in data
        if is_request or not self.silent:
            sink.sendall(data)


c = Cluster(site({"b1/co2": ("b1/g", ["ppm,sensor,number,,,400"]), "b1/fan": ("b1/g", ["speed,actuator,number,0,100,0"])},
                 'rule purge; when; rd b1/co2 ("ppm", > 1000); do; put b1/fan ("speed", 80); end\n'))
link = LosingWire(c.apis[0])
disabled = lambda: any(alarm["kind"] == "disabled" for alarm in until("a leader", lambda: [b for b in c.buildings() if b.get("leader")])[0]["alarms"])
with c:
    tokens = {name: c.call("POST", "/v1/tokens", {"name": name, "role": "admin"})[1]["secret"] for name in ("ann", "bob")}
    c.rouse("disable", "purge", "--for=1h")
    until("the rule to be disabled", disabled)
    servers = ",".join([link.url, *(f"http://127.0.0.1:{port}" for port in c.apis[1:])])
    ann = launch(ROUSE, "disable", "purge", "--for=0", f"--server={servers}", f"--token={tokens['ann']}")
    until("Ann's order to take effect", lambda: not disabled())
    said = c.rouse("disable", "purge", "--for=8h", "--why=hands in the fan", f"--token={tokens['bob']}")
    print("Bob:", said.strip(), flush=True)
    print("Ann's command exited with", ann.wait(90))
    c.sense("b1/co2", "ppm", 1500)
    time.sleep(6)
    print(c.rouse("audit", "purge", "--kind=action"))
    still, moved = disabled(), [act for _, act in c.acts("b1/fan") if "80" in str(act)]
    verdict(still and not moved,
            "Bob's answered disable, which came after Ann's order had taken effect, stands, and the fan stays off",
            f"the rule is {'disabled' if still else 'enabled'}, and the fan's moves are {moved}")
