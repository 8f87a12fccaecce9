"""Stages that wait for a sensor. Each has a fan above its proof, a damper behind it, and a bypass in its way out."""

from collections import Counter

from .devices import STALE_BOUND_S
from .history import CLOCK_SLACK_S
from .wing import value, wing_of


def _waits(wing):
    """(commit, its proof, the follow-ups that carried out the proved stage)."""
    for commit in wing.commits:
        for proof in (op for op in commit["ops"] if op.get("proof")):
            yield commit, proof, [each for each in wing.follow_ups[commit["txn"]] if each.commands and not each["way_out"]]


def _is_overtaken(wing, commit, end):
    fan = commit.commands[0]
    return any(commit.index < other.index < end.index and value(op) != value(fan) for other, op in wing.commands[fan["bag"]])


def one_course_runs(history):
    """Either the proved stage runs, whole and after its fan, or the way out does. That needs a cause, and raises `unproven`."""
    wing = wing_of(history)
    marks = Counter(tuple(mark) for read in wing.all("read") for mark in read["tuples"])
    given_up = Counter()
    for commit, proof, stages in _waits(wing):
        lab, number, follow_ups = proof["bag"].rpartition("/")[0], value(commit.commands[0]), wing.follow_ups[commit["txn"]]
        failures = [each for each in follow_ups if each["reason"] == "unproven"]
        fan, damper, bypass = (wing.first_moves(f"{lab}/{name}").get(number) for name in ("fan", "damper", "bypass"))
        ways_out = [each for each in follow_ups if each["way_out"] and each.commands]
        is_superseded = any(each["reason"] == "superseded" and each["bag"] == f"{lab}/bypass" for each in follow_ups)
        proven = [len(stages), marks.pop(("proven", number), 0), bool(damper)]
        failed = [len(failures), marks.pop(("failed", number), 0), bool(ways_out), bool(bypass) or is_superseded]
        if not (set(proven) == {1} and not any(failed) or set(failed) == {1} and not any(proven)):
            yield f"{commit}: its stages, marks and moves are {proven}, and its failures, marks, ways out and moves {failed}"
        elif damper and (not fan or damper["index"] < fan["index"]):
            yield f"{commit}: the damper moved before the fan"
        elif stages and _is_overtaken(wing, commit, stages[0]):
            yield f"{stages[0]} went ahead after its fan had another command"
        elif failures and failures[0].time < commit.time + proof["within_ms"] / 1000 - CLOCK_SLACK_S and not _is_overtaken(wing, commit, failures[0]):
            yield f"{commit} was given up at {failures[0].time:.3f}, with time left and no newer command"
        elif parts := wing.last_parts(commit):
            told = [parts.get(f"{lab}/damper"), parts.get(f"{lab}/bypass"), parts.get(proof["bag"]) == "unproven"]
            if told != (["applied", "skipped", False] if stages else ["skipped", "applied" if bypass else "superseded", True]):
                yield f"{commit} was {'proven' if stages else 'given up'}, and its parts are {parts}"
        given_up[proof["bag"]] += len(failures)
    yield from (f"no commit accounts for the mark {mark}" for mark in marks)
    for sensor, count in given_up.items():
        raised = sum(times for kind, subject, times in wing.all("look")[-1]["alarms"] if (kind, subject) == ("unproven", sensor))
        if raised != count:
            yield f"{count} proofs of {sensor} failed, and `unproven` was raised {raised} times"


def proof_was_true(history):
    """A proved stage rests on a fitting reading that its sensor held at the decision, and comes within its time under one leader."""
    wing = wing_of(history)
    for commit, proof, stages in _waits(wing):
        for stage in stages:
            readings = [op["tuple"] for op in stage["ops"] if (op["op"], op["bag"]) == ("rd", proof["bag"])]
            if len(readings) != 1 or readings[0][1] <= 0:
                yield f"{stage} has no reading that fits {proof['proof']}"
                continue
            for event, bound_s in (("publish", 0), ("sample", STALE_BOUND_S)):
                lines = wing.printed(proof["bag"], event)
                at = next((n for n, line in enumerate(lines) if line["tuple"] == readings[0]), None)
                if at is None or lines[at]["since"] > stage.time + CLOCK_SLACK_S:
                    yield f"{stage}: the sensor had logged no such {event} by then"
                elif lines[at + 1 :] and stage.time - lines[at + 1]["t"] > bound_s + CLOCK_SLACK_S:
                    yield f"{stage}: the sensor had logged another {event} by {lines[at + 1]['t']:.3f}"
            fan = wing.first_moves(commit.commands[0]["bag"]).get(value(commit.commands[0]), {"t": commit.known})
            late_s = stage.time - min(commit.known, fan["t"]) - proof["within_ms"] / 1000
            if late_s > CLOCK_SLACK_S and wing.had_one_leader(commit.time, stage.time):
                yield f"{stage} came {late_s:.3f} s or more after its time was up"
