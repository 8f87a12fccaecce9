"""Building b leaves the site for a while. Meanwhile the cluster is replaced from a backup. When b is added again, the audit of that building
must have its earlier records, or say that it may lack some. With --control the cluster is not replaced.
"""

import time

from rig.case import CONTROL, need, until, verdict
from rig.lab import Lab

WITH_B = 'bag a/log\nbag b/mode holds ("fire")\nrule fire\n  priority safety\nwhen\n  rd b/mode ("fire")\ndo\n  put a/log ("fire in b")\nend\n'
lab = Lab({
    "gateways.csv": "gateway\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\n",
    "points.csv": "device,point,role,type\n",
    "rules/a.rules": WITH_B,
})
lab.start(gateway=False)
audit = lambda: lab.call("GET", "/v1/audit?building=b")
until("the firing's record", lambda: audit().get("records"))
lab.must("disable", "fire", "--for", "1s", "--why", "a test of the panel")
until("four records", lambda: len(audit()["records"]) >= 4)
earlier = {record["at"] for record in audit()["records"]}
lab.write({"rules/a.rules": "bag a/log\n"})
lab.must("apply", "site", "--disarm", "fire")
if not CONTROL:
    lab.must("backup", "saved")
    lab.wipe(1)
    lab.coordinator(1)
    lab.must("restore", "saved", "--patience", "60")
    lab.must("resume")
lab.write({"rules/a.rules": WITH_B})
lab.must("apply", "site")
time.sleep(5)
page = audit()
need("records" in page, page)
lacking = earlier - {record["at"] for record in page["records"]}
verdict(not lacking or page["missing"], f"all {len(earlier)} earlier records, or a name under `missing`",
        f"{len(lacking)} of them are lacking; missing: {page['missing']}, next: {page['next']}")
