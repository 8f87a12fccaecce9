"""Moving a building to another site leaves unchanged rules with their matches.

A clock rule notes the start in a journal and starts a fan. A person then stops the fan. Then only buildings.csv is edited, to move
the fan's building. --control moves another building instead.
"""

import time

from rig.case import CONTROL, until, verdict
from rig.cluster import Cluster, site

RULES = """bag office/journal
bag spare/notes

rule start-up
when
  rd clock ("year", > 2000)
do
  put office/journal ("fan started")
  put ward/room/fan ("speed", 80)
end
"""

files = site({"ward/room/fan": ("ward/gw", ["speed,actuator,number,0,100,0"])}, RULES)
with Cluster(files, coordinators=2, replicas=1, places=["", "north"]) as c:
    speeds = lambda: [int(text.strip(")").split()[-1]) for _, text in c.acts("ward/room/fan")]
    until("the rule to start the fan", lambda: speeds() == [80])
    c.commit('put ward/room/fan ("speed", 0)', why="belt change")
    until("the fan to stop", lambda: speeds() == [80, 0])
    c.write({"buildings.csv": f"building,site,replicas\n{'spare' if CONTROL else 'ward'},north,1\n"})
    print("plan:", c.rouse("plan", "site", check=False))
    print("apply:", c.rouse("apply", "site", check=False))
    time.sleep(15)
    journal = c.bag("office/journal")
    verdict(speeds() == [80, 0] and len(journal) == 1,
            "the rule has fired once for its one match, and the fan stays stopped: speeds [80, 0], 1 note in the journal",
            f"speeds {speeds()}, {len(journal)} in the journal")
