"""A building with 15 work orders and 15 readings, spread over several snapshots, and ways to read them back."""

import json
import time

from .case import until
from .cluster import site

FILES = site({"b/room/co2": ("b/gw", ["ppm,sensor,number,,,0"])}, "bag b/orders\nbag b/traffic\n")
SINCE = time.strftime("%FT%TZ", time.gmtime(time.time() - 600))
NUMBERS = range(101, 116)


def work(c, megabytes=2.5):
    for n in NUMBERS:
        c.commit(f"put b/orders ({n})", key=f"order-{n}", why="work order")
        c.sense("b/room/co2", "ppm", n)
        until("the reading", lambda: c.bag("b/room/co2") == [["ppm", n]])
        if n % 5 == 0:
            c.churn("b/traffic", megabytes)
    until("whole records", lambda: audit(c) == trend(c) == (15, False))


def audit(c):
    """How many of the 15 it has, and whether it says that some may be missing."""
    page = c.get("/v1/audit", building="b", limit=1000, since=SINCE)
    return sum(f"order-{n}" in json.dumps(page) for n in NUMBERS), bool(page["missing"])


def trend(c):
    page = c.get("/v1/trends", name="b/room/co2.ppm", since=SINCE)
    return len({row.get("value") for row in page["series"][0]["rows"]} & set(NUMBERS)), page["incomplete"]


def volumes(c, node, kind):
    """The building's files of one kind that hold records, oldest first."""
    folder = c.folder / node.name
    building = next(folder.glob("history-*")).name.split("-")[1]
    return sorted((f for f in folder.glob(f"{kind}-{building}-*") if f.stat().st_size > 100), key=lambda f: int(f.name.split("-")[-1]))


def flip(file, at, bit=1):
    with open(file, "r+b") as out:
        out.seek(at)
        byte = out.read(1)[0]
        out.seek(at)
        out.write(bytes([byte ^ bit]))


def tell(name, answer):
    return f"{name} has {answer[0]} of 15, and says that it is {'incomplete' if answer[1] else 'whole'}"


def is_wrong(answer):
    return answer[0] < 15 and not answer[1]


def worst(c, read, seconds):
    """The first wrong answer in that time, or else the last."""
    limit = time.time() + seconds
    while not is_wrong(answer := read(c)) and time.time() < limit:
        time.sleep(1)
    return answer
