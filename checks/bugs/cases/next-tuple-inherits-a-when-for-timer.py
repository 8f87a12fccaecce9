"""With `when for` and a `get`, each tuple is a match of its own, and so waits the whole time.

A request that nobody cancels for 10 s opens a valve. The first is cancelled after 8 s, just after a second has come.
--control cancels the first just before the second comes.
"""

from rig.case import CONTROL, moment, sleep_until, staged, until, verdict
from rig.cluster import Cluster, site

RULES = """bag h/requests
rule unless-cancelled
when for 10s
  get h/requests (?position)
do
  put h/valve ("position", ?position)
end
"""

with Cluster(site({"h/valve": ("h/gw", ["position,actuator,number,,,0"])}, RULES), coordinators=1) as c:
    def commit(lines):
        answer = c.txn(lines)
        staged(answer.get("outcome") == "committed", answer)
        return moment(answer["begun"])

    first = commit("put h/requests (10)")
    sleep_until(first + 8)
    if CONTROL:
        commit("get h/requests (10)")
    second = commit("put h/requests (20)")
    if not CONTROL:
        commit("get h/requests (10)")
    firing = until("the firing", lambda: [d for d in c.history("h") if d.get("rule") and d["outcome"] == "committed"])[0]
    waited = moment(firing["decided"]) - second
    verdict(waited >= 9.9,
            "the second request is taken no sooner than 10 s after it was put",
            f"{firing['ops'][0]['tuple']} was taken after {waited:.1f} s, and the valve did {until('the valve', lambda: c.acts('h/valve'))[0][1]}")
