"""Firings that a `safety` put has ended. Each such record needs a match of its own, and a put that can have come after that.

docs/guide/plant-safety.md names one case in which the put may be the older: see `_unordered_puts`.
"""

import functools
import itertools
import re
from collections import defaultdict
from dataclasses import dataclass, field

from .history import CLOCK_SLACK_S, moment
from .lines import LINE

NAMED_EVENT = re.compile(r'it was for \("\w+", (\d+)\)')


@dataclass
class Supersessions:
    ended: dict = field(default_factory=dict)  # When each event or reading was rightly given up.
    rightful: set = field(default_factory=set)  # The transactions that say so.


@functools.lru_cache(maxsize=1)
def supersessions(history):
    found, used, puts = Supersessions(), set(), _safety_puts(history)
    bodies = {body["txn"]: body for report in history.reports if (body := report["body"])["reason"] == "superseded"}
    for body in sorted(bodies.values(), key=lambda body: moment(body["decided"])):
        lines, told = history.site["rules"].get(body.get("rule")), moment(body["decided"])
        if not lines or body["outcome"] != "aborted" or history.priority_of(body["rule"]) == "safety":
            continue
        outputs = {LINE.fullmatch(line).group(2, 3) for line in lines if line.startswith(f"put {body['bag']} ")}
        causes = [(decided, value) for output in outputs for decided, value in puts[output] if decided <= told + CLOCK_SLACK_S]
        for match in _waiting_matches(history, body, told, used):
            began = history.stimuli[match[0]]["sent"]
            newer = {value for decided, value in causes if began <= decided + CLOCK_SLACK_S}
            if newer - {match[-1][2]}:
                used.add(match[0])
                found.ended.update(dict.fromkeys(match, told))
                found.rightful.add(body["txn"])
                break
    return found


def _safety_puts(history):
    """(decided, value)s by actuator and point."""
    puts = defaultdict(list)
    for commit in history.commits:
        if "safety" in (commit.priority, history.priority_of(commit.rule or "")):
            for item in commit.items("put"):
                if history.role(item) == "actuator":
                    puts[item[:2]].append((commit.decided, item[2]))
    return puts


def _waiting_matches(history, body, told, used):
    """What the record can be for, likeliest first: an event, or an unbroken run of readings that fit. None of it ever fired."""
    verb, sensor = LINE.fullmatch(history.site["rules"][body["rule"]][0]).group(1, 2)
    published = dict.fromkeys(item for _, item in history.device_items(sensor, "publish"))
    sensed = [item for item in published if item in history.stimuli and history.stimuli[item]["sent"] <= told + CLOCK_SLACK_S]
    served = [n for n, item in enumerate(sensed) if any(commit.decided < told for commit in history.firings.get(item, ()))]
    waiting = sensed[max(served, default=-1) + 1 :]

    def is_open(item):
        return item not in history.firings and item not in used

    if verb == "get":
        named = NAMED_EVENT.search(body.get("detail") or "")
        return [[item] for item in waiting if is_open(item) and (not named or item[2] == int(named[1]))]
    return [list(run) for fits, run in itertools.groupby(waiting, key=lambda item: item[2] > 1000 and is_open(item)) if fits][::-1]
