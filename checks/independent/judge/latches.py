"""Replays the latch of each output, in the order in which its device took the commands.

No value is written twice, so each `safety` put replaces the latch before it. The drill `two_sources` has several on one output.
"""

import functools
from collections import defaultdict
from dataclasses import dataclass

from .history import HELD, Commit, Unjudged
from .holds import VERSION_SPREADS_S
from .lines import LINE


@dataclass(eq=False)
class Latch:
    commit: Commit
    item: tuple
    ended_by: Commit = None


def safety_stands(history):
    """No lesser command gives an output another value after a `safety` put, unless it names that put. A rule names no client's."""
    latches, wrongs = _replayed(history)
    yield from wrongs
    resets = [latch.ended_by for latch in latches if latch.ended_by and _priority(history, latch.ended_by) != "safety"]
    refused = any(report["body"].get("latched_by") for report in history.reports)
    if history.all("load") and not wrongs and not (refused and any(commit.key for commit in resets)):
        raise Unjudged("no client was refused for a latch, or none reset one")
    if history.all("load") and not wrongs and history.site["resets"] and not any(commit.rule for commit in resets):
        raise Unjudged("no rule reset a latch")


def latches_are_true(history):
    """A refusal names only latches that may have stood in its way, and had not been named. The last list has just those that stand."""
    by_name = defaultdict(list)
    for latch in _replayed(history)[0]:
        by_name[latch.commit.name].append(latch)
    for body in {report["body"].get("key") or report["body"]["txn"]: report["body"] for report in history.reports}.values():
        if is_latched(body) and not (body["reason"] == "nok" and _had_cause(history, body, by_name)):
            yield f"no such latch stood in the way of {body}"
    for entry in history.all("latches") if not history.all("unsettled") else ():
        listed = {(row["device"], row["point"], row["value"], row["txn"], row["rule"]) for row in entry["rows"]}
        for latch in (latch for own in by_name.values() for latch in own if latch.item[0].startswith(entry["building"] + "/")):
            row = *latch.item, latch.commit.name, latch.commit.rule
            if (row in listed) == bool(latch.ended_by) and _is_judged(history, latch) and not _may_be_ended_unseen(history, latch):
                yield f"the latch {row} was ended by {latch.ended_by}, and the list {'has' if row in listed else 'lacks'} it"
            listed.discard(row)
        yield from (f"no `safety` put made the latch {row}" for row in listed if not _is_unseen_put(history, row[3], row[0]))


def is_latched(body):
    """Before cluster version 6 only its words say so."""
    return bool(body.get("latched_by")) or "is latched" in (body.get("detail") or "")


def _had_cause(history, body, by_name):
    request = history.requests.get(body.get("key"))
    lines = request["lines"].split("\n") if request else history.site["rules"].get(body.get("rule"), [])
    outputs = {match.group(2, 3) for match in map(LINE.fullmatch, lines) if match and match[1] in ("put", "hold")}
    if (request["priority"] if request else history.priority_of(body.get("rule", ""))) == "safety":
        return False
    if not body.get("latched_by"):
        return history.is_upgraded and any(latch.item[:2] in outputs for own in by_name.values() for latch in own)

    def stood(latch):
        """A rule's attempt may have begun long before it is told, so only a request can be too late for a latch."""
        is_named = latch.commit.name in history.names_in(lines) if request else _rule_names(history, body["rule"], latch)
        had_ended = request and latch.ended_by and latch.ended_by.known < request["t"]
        return latch.item[:2] in outputs and not is_named and not had_ended

    return all(
        any(map(stood, by_name[name])) or any(_is_unseen_put(history, name, device) for device, _ in outputs) for name in body["latched_by"]
    )


@functools.lru_cache(maxsize=1)
def _replayed(history):
    """Every latch, and the evidence of each command that passed one. A point that takes holds goes by its device's marks."""
    latches, wrongs = [], []
    for device in history.site["devices"]:
        standing = {}
        for commit in dict.fromkeys(writer for _, item in history.acts(device) for writer in history.writers.get(item, ())):
            for op, item in commit.ops:
                if op not in ("put", "hold") or item[0] != device or history.role(item) not in ("actuator", *HELD):
                    continue
                latch, is_safety = standing.get(item[1]), _priority(history, commit) == "safety"
                if latch and not is_safety and not _names(history, commit, latch):
                    if _is_judged(history, latch) and not _may_be_ended_unseen(history, latch):
                        wrongs.append(f"{commit} gave {item} after the `safety` put of {latch.commit}, and does not name it")
                if latch and op == "put":
                    standing.pop(item[1]).ended_by = commit
                if is_safety and op == "put":
                    standing[item[1]] = Latch(_origin(history, commit), item)
                    latches.append(standing[item[1]])
    return latches, wrongs


def _origin(history, commit):
    return history.by_name.get(commit.follows, commit)


def _priority(history, commit):
    origin = _origin(history, commit)
    return history.priority_of(origin.rule) if origin.rule else origin.priority


def _names(history, commit, latch):
    origin = _origin(history, commit)
    return _rule_names(history, origin.rule, latch) if origin.rule else latch.commit.name in origin.resets


def _rule_names(history, rule, latch):
    source = latch.commit.rule or ""
    return bool(source) and not {source, source.partition(":")[0]}.isdisjoint(history.site["resets"].get(rule, ()))


def _is_judged(history, latch):
    """A leader of an earlier release knows no latch."""
    return not history.is_upgraded or latch.commit.start > history.latching + VERSION_SPREADS_S


def _may_be_ended_unseen(history, latch):
    """A kill can take a device's line. `exactly-its-part` judges whether one did."""
    return any(
        latch.item[:2] in {item[:2] for item in commit.items("put")} and (_priority(history, commit) == "safety" or _names(history, commit, latch))
        for commit in _unseen(history)[latch.item[0]]
    )


def _is_unseen_put(history, name, device):
    return any(commit.name == name and _priority(history, commit) == "safety" for commit in _unseen(history)[device])


@functools.lru_cache(maxsize=1)
def _unseen(history):
    """By device, the commits of which it printed no `act`."""
    unseen = defaultdict(list)
    for commit in history.commits:
        for part in history.parts(commit):
            if part[0] == "act" and part not in history.changes:
                unseen[part[1][0]].append(commit)
    return unseen
