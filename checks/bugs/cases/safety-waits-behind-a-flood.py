"""A `safety` request and a `safety` rule go ahead of 300 long transactions, and each of those is answered within its deadline.

A busy machine makes any wait long. So a long one counts only if much of the flood was served during it, and it gives the flood more time too.

--readers floods the leader with 5,000 transactions that read the rule's fan, and --lists with requests for a large bag.
--control sends no flood.
"""

import asyncio
import json
import re
import resource
import threading
import time
import uuid
from collections import Counter

from rig.case import CONTROL, environment, keep_warm_up, moment, until, variant, verdict, within
from rig.cluster import Cluster, site

keep_warm_up()
PROMPT_S, FLOOD_S, DEADLINE_S, SLACK_S = 4, 8, 5, 7
MOST_SHARE_AHEAD, NEVER = 1 / 15, float("inf")
files = site({"a/smoke": ("a/gw", ["v,sensor,number,,,0"]), "a/fan": ("a/gw", ["v,actuator,number,,,0"])},
             'bag a/pile\nbag a/news\nrule stop\npriority safety\nwhen\nrd a/smoke ("v", ?n)\nif ?n > 0\ndo\nput a/fan ("v", ?n)\nend\n')
long_lines = "\n".join(f'put a/pile ("a row of some length", {n}, 1.5)' for n in range(2000))
searches = "\n".join(f'rd a/pile ("a row of some length", {n}, _)' for n in range(2000))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def keep_asking(connection, target, lines, end):
    reader, writer = connection
    while time.time() < end:
        body = json.dumps({"key": uuid.uuid4().hex, "lines": lines}) if lines else ""
        began = time.time()
        writer.write(f"{target} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode()
        answers.append((began, time.time(), head[9:12]))
        length = re.search(r"content-length: (\d+)", head, re.IGNORECASE)
        await (reader.readexactly(int(length[1])) if length else reader.readuntil(b"\r\n0\r\n\r\n"))
        if head[9:12] != "200":
            break
    writer.close()


async def flood(count, target, lines):
    connections = [await asyncio.open_connection("127.0.0.1", c.apis[0], limit=1 << 24) for _ in range(count)]
    end = time.time() + FLOOD_S
    await asyncio.gather(*(keep_asking(connection, target, lines, end) for connection in connections))


def probe(waits, serve):
    while flooding.is_alive() or not waits:
        began = time.time()
        waits.append((began, time.time() if serve(len(waits) + 2) else NEVER))
        time.sleep(0.3)


def request(n):
    return c.txn(f"put a/news ({n})", priority="safety", patience=0).get("outcome") == "committed"


def rule(n):
    c.sense("a/smoke", "v", n)
    return within(20, lambda: any(act == f'("v", {n})' for _, act in c.acts("a/fan")))


def longest(waits):
    return max((ended - began for began, ended, *_ in waits), default=0)


def when_the_flood_was_served():
    """Transactions are dated by the log, since their answers may wait in the same queue as `safety` does."""
    if variant("lists"):
        return [ended for _, ended, status in answers if status == "200"]
    return [moment(row["decided"]) for row in c.history("a")
            if row["outcome"] == "committed" and "rule" not in row and row["ops"][0]["op"] == "rd"]


c = Cluster(files, coordinators=1)
c.coordinators[0].env = environment(4000)
with c:
    until("the rule to fire", lambda: rule(1))
    for _ in range(5):
        c.commit(long_lines, deadline_ms=25000)
    load = ((5000, "POST /v1/transactions", 'rd a/fan ("v", ?n)') if variant("readers")
            else (300, "GET /v1/bags/a/pile?limit=10000", "") if variant("lists")
            else (300, "POST /v1/transactions", searches))
    answers, requests, firings = [], [], []
    flooding = threading.Thread(target=lambda: CONTROL or asyncio.run(flood(*load)))
    threads = [flooding, threading.Thread(target=probe, args=(requests, request)), threading.Thread(target=probe, args=(firings, rule))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    served, slowest = when_the_flood_was_served(), longest(requests + firings)
    ahead = max((sum(began < at < ended for at in served) for began, ended in requests + firings if ended - began >= PROMPT_S), default=0)
    most_ahead, limit = load[0] * MOST_SHARE_AHEAD, DEADLINE_S + max(SLACK_S, 3 * slowest)
    verdict(slowest < NEVER and ahead < most_ahead and longest(answers) < limit and (CONTROL or len(answers) >= load[0]),
            f"safety is served within {PROMPT_S} s or behind fewer than {most_ahead:.0f} of the flood, which is answered within {limit:.0f} s",
            f"requests took up to {longest(requests):.1f} s and firings {longest(firings):.1f} s, the slow ones behind {ahead}; "
            f"the flood took {longest(answers):.1f} s: {dict(Counter(status for *_, status in answers))}")
