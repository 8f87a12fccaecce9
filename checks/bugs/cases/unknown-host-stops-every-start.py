"""The cluster file has host names. One coordinator's machine is gone and its name with it, and a power cut restarts the rest.
They must start, and serve. With --control the name is still known. Names are looked up in a file of the case's own.
"""

from rig.case import CONTROL, FOLDER, verdict, within
from rig.cluster import Cluster, site

files = site({"n/fan": ("n/gw", ["speed,actuator,number,,,0"])}, "bag d/notes\n") | {"buildings.csv": "building,site,replicas\nn,north,1\n"}
c = Cluster(files, coordinators=2, replicas=1, places=["", "north"])
centre, at_north = c.coordinators[0], [c.coordinators[1], c.gateways["n/gw"]]
hosts = FOLDER / "hosts"
hosts.write_text("127.0.0.1 localhost dc1.example\n")
for node in at_north:
    node.env["ROUSE_JAVA_OPTS"] += f" -Djdk.net.hosts.file={hosts}"
    table, port = FOLDER / f"{node.name}.csv", c.peers[centre.name]
    table.write_text(table.read_text().replace(f"127.0.0.1:{port},", f"dc1.example:{port},"))

with c:
    for node in [centre, *at_north]:
        node.kill()
    if not CONTROL:
        hosts.write_text("127.0.0.1 localhost\n")
    for node in at_north:
        node.start()
    stopped = lambda: [(FOLDER / f"{node.name}.log").read_text().splitlines()[-2:] for node in at_north if node.process.poll() is not None]
    commits = lambda lines: c.txn(lines, patience=1).get("outcome") == "committed"
    serves = within(90, lambda: stopped() or commits('put n/fan ("speed", 80)')) and not stopped()
    if serves:
        hosts.write_text("127.0.0.1 localhost dc1.example\n")
        c.start([centre])
        serves = within(90, lambda: commits('across sites; put d/notes (1); put n/fan ("speed", 40)'))
    verdict(serves, "the site serves alone, and finds the data centre once its name is known", stopped() or f"serves: {serves}")
