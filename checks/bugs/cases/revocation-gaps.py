"""A gateway that starts again refuses a revoked coordinator, though it reaches no other.

--control revokes nothing, and the gateway must then not refuse it.
"""
from rig.case import CONTROL, until, verdict, within
from rig.cluster import Cluster, site

FILES = site({"h/fan": ("h/gw", ["speed,actuator,number,,,0"])}, "bag h/log\n")
REFUSAL = "the certificate of coordinator-3 is revoked"

with Cluster(FILES) as c:
    gateway = c.gateways["h/gw"]
    log = c.folder / f"{gateway.name}.log"
    until("a whole cluster", lambda: all(node["safe_to_restart"] for node in c.get("/v1/status")["coordinators"]))
    if not CONTROL:
        c.rouse("certificate", "revoke", "coordinator-3", "--patience=60")
        until("the gateway to hear of it", lambda: "the certificate of coordinator-3" in log.read_text())
    for node in [gateway, *c.coordinators[:2]]:
        node.kill()
    log.unlink()
    c.start([gateway])

    refused = within(10 if CONTROL else 30, lambda: REFUSAL in log.read_text())
    verdict(refused != CONTROL, "only a revoked coordinator is refused", f"it was {'refused' if refused else 'not refused'}")
