"""Commits on a sensor's vote, round spans in which their log could commit nothing."""

from .devices import STALE_BOUND_S
from .history import CLOCK_SLACK_S, Unjudged, moment


def stale_votes_are_told(history):
    """A commit whose vote passed 2 s in the log has that age in its answer, an action, and at `safety` an alarm. No other has."""
    stalled = 0
    for entry in history.all("stall"):
        for commit in entry["commits"]:
            decided, age_s = moment(commit["decided"]), (commit["vote_age_ms"] or 0) / 1000
            waited_s = max((end - decided for start, end in entry["stalls"] if start + CLOCK_SLACK_S < decided < end), default=0)
            stalled += waited_s > STALE_BOUND_S
            if waited_s > STALE_BOUND_S and age_s < waited_s - CLOCK_SLACK_S:
                yield f"{commit} waited {waited_s:.3f} s or more for the log"
            is_stale = age_s > STALE_BOUND_S
            told = entry["actions"].count(commit["key"]), entry["alarms"].count(commit["key"])
            if told != (is_stale, is_stale and commit["priority"] == "safety"):
                yield f"{commit} has {told[0]} actions and {told[1]} alarms"
    if not stalled:
        raise Unjudged("no commit was proposed in a stall and outlived it")
