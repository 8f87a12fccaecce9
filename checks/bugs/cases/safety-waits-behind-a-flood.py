"""A `safety` request and a `safety` rule go ahead of 300 long transactions, and each of those is answered within its deadline.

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

from rig.case import CONTROL, environment, until, variant, verdict, within
from rig.cluster import Cluster, site

PROMPT_S, FLOOD_S, DEADLINE_S, SLACK_S = 4, 8, 5, 7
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
        answers.append((time.time() - began, head[9:12]))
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
        waits.append(time.time() - began if serve(len(waits) + 2) else float("inf"))
        time.sleep(0.3)


def request(n):
    return c.txn(f"put a/news ({n})", priority="safety", patience=0).get("outcome") == "committed"


def rule(n):
    c.sense("a/smoke", "v", n)
    return within(20, lambda: any(act == f'("v", {n})' for _, act in c.acts("a/fan")))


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
    slowest = max((took for took, _ in answers), default=0)
    verdict(max(requests + firings) < PROMPT_S and slowest < DEADLINE_S + SLACK_S and (CONTROL or len(answers) >= load[0]),
            f"safety is served within {PROMPT_S} s, and the flood is answered within {DEADLINE_S + SLACK_S} s",
            f"requests took up to {max(requests):.1f} s, firings {max(firings):.1f} s, and the flood {slowest:.1f} s: "
            f"{dict(Counter(status for _, status in answers))}")
