"""A site's only coordinator is put back to an earlier disk, with its line and its gateway up, and no building moved.

A token that was taken since must not be given out again. With --control it restarts on its own disk.
"""
import shutil
import signal

from rig.case import CONTROL, verdict
from rig.cluster import Cluster, site

FILES = site({"clinic/fan": ("clinic/gw", ["speed,actuator,number,0,100,0"])}, 'bag clinic/tokens holds ("t")\n')
FILES["buildings.csv"] = "building,site,replicas\nclinic,north,1\n"
TAKE = 'get clinic/tokens ("t")'

with Cluster(FILES, coordinators=2, replicas=1, places=["", "north"]) as c:
    lone = c.coordinators[1]
    c.commit('put clinic/fan ("speed", 5)', deadline_ms=20000)
    lone.process.send_signal(signal.SIGSTOP)
    shutil.copytree(c.folder / lone.name, c.folder / "image")
    lone.process.send_signal(signal.SIGCONT)
    c.commit(TAKE)
    lone.kill()
    if not CONTROL:
        shutil.rmtree(c.folder / lone.name)
        shutil.copytree(c.folder / "image", c.folder / lone.name)
    c.start([lone])

    answer = c.txn(TAKE)
    verdict(answer.get("outcome") != "committed", "the token is taken just once", answer)
