"""A building's bags hold much, so its snapshots are far apart, and a safety rule makes large audit records between them.
The disk is sound, so the coordinator must not stop. With --control the rule is not audited."""

import os

from rig.case import CONTROL, FOLDER, until, verdict
from rig.cluster import Cluster, site

FIRINGS = 1500
READS = "\n".join(f"  rd b/orders ({n}, _)" for n in range(12))
RULES = f"""bag b/orders
bag b/jobs
bag b/last holds (0)
rule check
  priority {"normal" if CONTROL else "safety"}
when
  get b/jobs (?n)
  get b/last (_)
{READS}
do
  put b/last (?n)
end
"""

with Cluster(site({"b/co2": ("b/gw", ["ppm,sensor,number,,,0"])}, RULES), coordinators=1) as c:
    node = c.coordinators[0]
    is_done = lambda: [entry["tuple"] for entry in c.call("GET", "/v1/bags/b/last")[1].get("entries", [])] == [[FIRINGS]]
    for _ in range(80):
        c.commit("\n".join(f'put b/orders ({n}, "{os.urandom(2000).hex()}")' for n in range(50)))
    c.commit("\n".join(f"put b/jobs ({n + 1})" for n in range(FIRINGS)))
    until("the firings", lambda: node.process.poll() is not None or is_done(), 400)
    verdict(node.process.poll() is None, "the coordinator goes on", (FOLDER / f"{node.name}.log").read_text().splitlines()[-1])
