"""One wrong bit in one replica's history file does not make the history leave out commits silently.

There are three replicas. On the leader's disk, the highest bit of one block's date is cleared. --control changes nothing.
"""

import json
import re
import time

from rig.case import CONTROL, verdict
from rig.cluster import Cluster
from rig.records import FILES, NUMBERS, SINCE, flip, is_wrong, tell, volumes, worst


def history(c):
    text, missed, query = "", 0, {}
    while query.get("before") != 0:
        page = c.get("/v1/history", building="b", limit=1000, since=SINCE, **query)
        text, missed, query["before"] = text + json.dumps(page), missed + (page.get("missed") or 0), page["before"]
    return sum(f"order-{n}" in text for n in NUMBERS), bool(missed)


with Cluster(FILES) as c:
    for n in NUMBERS:
        c.commit(f"put b/orders ({n})", key=f"order-{n}")
        time.sleep(6 if n % 5 == 0 else 0)
    assert history(c) == (15, False)
    if not CONTROL:
        file = volumes(c, c.leader("b"), "history")[0]
        top = [int(time.time() * 1e6) >> shift & 127 for shift in (42, 49)]
        dates = [found.end() - 1 for found in re.finditer(b"[\x80-\xff]{6}" + re.escape(bytes([top[0] | 128, top[1]])), file.read_bytes())]
        flip(file, dates[1] if len(dates) > 1 else 40, 2)
    answer = worst(c, history, 3)
    verdict(not is_wrong(answer),
            "the history has all 15 commits, or says that it is incomplete",
            tell("the history", answer))
