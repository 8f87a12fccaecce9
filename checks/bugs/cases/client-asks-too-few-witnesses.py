"""The command line gives no token to a revoked coordinator while it can reach another, however far down its list that is.

--control revokes nothing, and the command must then be answered.
"""
from ports import free_port
from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site
from rig.wires import Wire


class Watched(Wire):
    used = False

    def carry(self, data, sink, is_request):
        self.used = True
        super().carry(data, sink, is_request)


def servers(*ports):
    return "--server=" + ",".join(f"https://127.0.0.1:{port}" for port in ports)


c = Cluster(site({"h/fan": ("h/gw", ["speed,actuator,number,,,0"])}, ""))
for node, port in zip(c.coordinators, c.apis):
    # On a loopback address the API has no TLS.
    node.arguments[-1] = f"--api=0.0.0.0:{port}"
succeeds = lambda *arguments: c.rouse(*arguments, "--patience=30", check=False)[0] == 0
c.rouse("init", "--site=site", "--coordinators=3", "--host=127.0.0.1", servers(*c.apis))
c.start(c.coordinators)
c.rouse("apply", "site", "--patience=120")
until("the first coordinator", lambda: succeeds("whoami", servers(c.apis[0])))
if not CONTROL:
    until("the revocation", lambda: succeeds("certificate", "revoke", "coordinator-1", servers(*c.apis[1:])))

honest, down = Watched(c.apis[1]), [free_port() for _ in range(4)]
c.rouse("whoami", "--patience=30", servers(c.apis[0], *down[:2], honest.port, *down[2:]))
verdict(CONTROL or honest.used, "no answer from a revoked coordinator", f"the honest one was {'asked' if honest.used else 'not asked'}")
