"""Trends that one of three replicas gave up for lack of space are still answered, or the answer says that it is incomplete.

Another program nearly fills one coordinator's disk for 40 s, and then frees it. The other two disks have room throughout.
It needs the right to mount a tmpfs. --control fills nothing. With --replace, the other two disks are then replaced in turn.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from rig.case import CONTROL, skip_unless, until, variant, verdict
from rig.cluster import Cluster
from rig.records import FILES, is_wrong, tell, trend, work, worst

c = Cluster(FILES)
disks = Path(tempfile.mkdtemp(prefix="rouse-disks-"))
try:
    for node in c.coordinators:
        (disks / node.name).mkdir()
        mount = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", disks / node.name])
        skip_unless(mount.returncode == 0, "this user may not mount a tmpfs")
        node.arguments[node.arguments.index(f"--data={node.name}")] = f"--data={disks / node.name / 'data'}"
    with c:
        work(c, 2)
        leader = c.leader("b")
        filler = disks / leader.name / "filler"
        with open(filler, "wb") as out:
            os.posix_fallocate(out.fileno(), 0, 1 if CONTROL else shutil.disk_usage(filler).free - (3 << 20))
        time.sleep(40)
        filler.unlink()
        time.sleep(15)
        sizes = lambda: {n.name: sum(f.stat().st_size for f in (disks / n.name).glob("data/trends-*")) for n in c.coordinators}
        print("bytes of trends on each disk:", sizes())
        for node in [n for n in c.coordinators if n is not leader] if variant("replace") else ():
            is_safe = lambda: all(n["safe_to_restart"] for n in c.get("/v1/status")["coordinators"])
            until("a safe moment", is_safe)
            node.kill(signal.SIGTERM)
            shutil.rmtree(disks / node.name / "data")
            c.start([node])
            time.sleep(8)
            until("the copy", is_safe)
            print(f"after a new disk for {node.name}:", sizes())
        answer = worst(c, trend, 3)
        verdict(not is_wrong(answer),
                "the trend has all 15 readings, which a majority still held, or says that it is incomplete",
                tell("the trend", answer))
finally:
    for disk in disks.iterdir():
        subprocess.run(["umount", disk], stderr=subprocess.DEVNULL)
    shutil.rmtree(disks)
