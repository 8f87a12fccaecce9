"""What clients are told."""

import math
from collections import Counter

from .history import moment

REASONS = {
    "committed": {None},
    "aborted": {"nok", "unreachable", "deadline", "budget", "failover"},
    "refused": {"invalid", "unreachable", "budget", "overload"},
}
NO_OUTCOME_YET = {0, 202, 429, 500, 503}
ANSWER_BOUND_S = 30
KEY_LIFE_S = 600
OUTCOMES_KEPT = 4096


def _agree(history, body, other):
    return all(body[name] == other[name] for name in ("outcome", "txn", "reason", "bag")) and history.are_same_ops(body["ops"], other["ops"])


def _is_remembered(history, answer):
    return answer["t"] < history.requests[answer["key"]]["t"] + KEY_LIFE_S


def explicit_result(history):
    """Each key gets an outcome with a documented reason, within 30 s of its deadline. Only a later stage can be superseded."""
    for key, request in history.requests.items():
        answers = [report for report in history.reports_by_key[key] if report["kind"] == "answer"]
        if not answers:
            yield f"{key} never got an outcome"
        elif answers[0]["t"] > history.due(request["t"], request["deadline_ms"] / 1000 + ANSWER_BOUND_S):
            yield f"{key} waited {answers[0]['t'] - request['t']:.1f} s for its outcome"
    for report in history.reports:
        body = report["body"]
        is_superseded = body.get("follows") and (body["outcome"], body["reason"]) == ("aborted", "superseded")
        is_missed = body.get("rule") and (body["outcome"], body["reason"]) == ("aborted", "missed")
        is_known = is_superseded or is_missed or body["reason"] in REASONS.get(body["outcome"], ())
        if not is_known or body["outcome"] != "committed" and body["ops"]:
            yield f"not a documented outcome: {body}"


def same_answer(history):
    """A key has one answer, from every coordinator and in the stream, across every failure."""
    for key, reports in history.reports_by_key.items():
        fullest = max((report["body"] for report in reports), key=lambda body: sum(map(len, body["ops"])), default=None)
        for report in reports:
            if not _agree(history, report["body"], fullest):
                yield f"{key} was both {fullest} and {report['body']}"
                break
    for answer in history.all("answer"):
        is_error = answer["status"] != 200 and answer["status"] not in NO_OUTCOME_YET
        if answer["how"] != "reuse" and is_error and _is_remembered(history, answer):
            yield f"{answer['key']} got {answer['status']} {answer['body']} at {answer['t']:.3f}"


def key_reuse(history):
    """A key used again with other lines is an error."""
    for answer in history.all("answer"):
        is_allowed = answer["status"] == 409 or answer["status"] in NO_OUTCOME_YET - {202}
        if answer["how"] == "reuse" and not is_allowed and _is_remembered(history, answer):
            yield f"{answer['key']} with other lines got {answer['status']} {answer['body']}"


def stream_complete(history):
    """A reader that reconnects with its last id sees each commit once, or is far behind and told how many it missed."""
    streamed = Counter(
        entry["body"]["txn"] for entry in history.all("outcome") if entry["body"]["outcome"] == "committed"
    )
    missed = Counter()
    for entry in _gaps(history):
        missed[entry["building"]] += entry["count"]
        if (behind := _outcomes_ahead(history, entry)) < OUTCOMES_KEPT:
            yield f"a reader of {entry['building']} missed outcomes at {entry['t']:.3f} with only {behind} after them"
    told = Counter(entry["building"] for entry in history.all("missed") if entry["t"] >= _restored(history))
    yield from (f"a reader of {building} was told of one restore {times} times" for building, times in told.items() if times > 1)
    for commit in history.commits:
        building = commit.name.partition(".")[0]
        if not streamed[commit.name] and missed[building]:
            missed[building] -= 1
        elif streamed[commit.name] != 1:
            yield f"the stream had {commit} {streamed[commit.name]} times"


def _gaps(history):
    """A restore starts a new epoch, of which every reader is told by a `missed`. That one excuses nothing."""
    return [entry for entry in history.all("missed") if entry["t"] < _restored(history)]


def _restored(history):
    return min((entry["t"] for entry in history.all("restore asked")), default=math.inf)


def _outcomes_ahead(history, gap):
    """At most how many outcomes that follow the gap had been decided when it was told."""
    building = gap["building"]
    bodies = (entry["body"] for entry in history.all("outcome") if entry["t"] >= gap["t"])
    streamed = sum(
        body["txn"].partition(".")[0] == building and (not body["decided"] or moment(body["decided"]) <= gap["t"])
        for body in bodies
    )
    later = (other for other in _gaps(history) if other["building"] == building and other["t"] > gap["t"])
    return streamed + sum(other["count"] for other in later)
