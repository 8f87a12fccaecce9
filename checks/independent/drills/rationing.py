"""Drills that use up something of which there is only so much: a channel, a battery, a device's flash or a heap."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from drive.node import Stuck

from .annex import GATEWAY, STACK, STACKS
from .plant import BOUND_S

MOST_FAILED_ATTEMPTS = 110  # A hundred at once, and a few for the length of the drill.
EVENTS_KEPT = 64
MOST_FLOOD_REQUESTS = 2000  # Eight times what the heap's share holds.


def full_radio(desk):
    """No two requests share a device, so they wait for the channel alone."""

    def command(stack):
        with desk.cluster.api(BOUND_S) as api:
            time.sleep(0 if stack else 0.1)
            fields = {"priority": "comfort", "deadline_ms": 1200} if stack else {"priority": "safety", "deadline_ms": 5000}
            return desk.send(desk.request(f'put x/stack-{stack}/lamp-* ("level", 1)', **fields), api)

    before = [_votes(desk, f"x/stack-{stack}/") for stack in range(STACKS)]
    with ThreadPoolExecutor(STACKS) as pool:
        safety, *comforts = pool.map(command, range(STACKS))
    shed = {stack: answer for stack, answer in enumerate(comforts, 1) if answer["end"] == "refused:overload"}
    desk.expect("full-radio-sheds", "the `safety` command that came last", safety["end"], "committed")
    desk.expect("full-radio-sheds", f"whether any was shed, of {[answer['end'] for answer in comforts]}", bool(shed), True)
    for stack, answer in shed.items():
        got = [GATEWAY in answer["detail"], _votes(desk, f"x/stack-{stack}/") - before[stack]]
        desk.expect("full-radio-sheds", "whether it names the cell, and its locks", got, [True, 0])
    if latches := desk.resets(*(f"x/stack-0/lamp-{n}" for n in range(STACK))):  # The next drill commands these lamps.
        desk.carry_out(*latches, 'put x/stack-0/lamp-* ("level", 0)')


def _votes(desk, prefix):
    return len(desk.annex.lines("lock", prefix) + desk.annex.lines("offer", prefix))


def waste(desk):
    """The deadline is long enough to wake some of the lamps, and too short for all of their votes."""
    lamps, limit, ends = [f"x/stack-0/lamp-{n}" for n in range(2, STACK)], time.monotonic() + BOUND_S, []
    before = [_votes(desk, lamp) for lamp in lamps]
    while ends[-20:] != ["budget"] * 20 and time.monotonic() < limit:
        ends.append(desk.send(desk.request(*(f'put {lamp} ("level", 2)' for lamp in lamps), deadline_ms=50))["reason"])
    wasted = max(_votes(desk, lamp) - votes for lamp, votes in zip(lamps, before)) - ends.count(None)
    desk.expect("waste-is-paced", f"whether few woke a lamp: {wasted} of {Counter(ends)}", 0 < wasted <= MOST_FAILED_ATTEMPTS, True)
    desk.expect("waste-is-paced", "the last attempt", ends[-1], "budget")
    desk.expect("waste-is-paced", "other work on a lamp", desk.run(f'put {lamps[0]} ("level", 3)')["end"], "committed")


def overflow(desk):
    bell = "x/ward/bell"
    for press in range(EVENTS_KEPT + 1):
        desk.annex.sense(bell, "press", press)
        time.sleep(0.05)
    desk.expect_within(BOUND_S, "overflow-is-told", "the alarms", lambda: desk.alarms("overflow"), [bell])


def flood(desk):
    """It is the last, as it leaves no room in `x`."""
    lines = [f'put x/flood ("{"f" * 4000}")'] * 60
    desk.resume("y")
    for _ in range(MOST_FLOOD_REQUESTS):
        if (end := desk.run(*lines, deadline_ms=5000)["end"]) != "committed":
            break
    else:
        raise Stuck(f"x still had room after {MOST_FLOOD_REQUESTS} requests")
    desk.expect("flood-starves-no-other", "the request that finds no room", end, "aborted:nok")
    other = [line.replace("x/flood", "y/desk") for line in lines]
    desk.expect("flood-starves-no-other", "as much in another building", desk.run(*other, deadline_ms=5000)["end"], "committed")
    desk.expect("flood-starves-no-other", "as much for `safety`", desk.run(*lines, deadline_ms=5000, priority="safety")["end"], "committed")


DRILLS = (full_radio, waste, overflow)
LAST_DRILLS = (flood,)
