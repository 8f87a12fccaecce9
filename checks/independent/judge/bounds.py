"""The two time bounds."""

from collections import deque

from .devices import parts
from .history import CLOCK_SLACK_S

ACTION_BOUND_S = 10
LOCK_BOUND_S = 30
REPORTED_WITHIN_S = 5


def action_bound(history):
    """Each part is applied within one wake period plus 10 s."""
    for commit, event, item in parts(history):
        bound_s = history.site["devices"][item[0]]["wake_s"] + ACTION_BOUND_S
        for line in history.changes.get((event, item), ())[:1]:
            if line["t"] > history.due(commit.decided, bound_s, item[0]):
                yield f"{event} {item} came {line['t'] - commit.decided:.1f} s after {commit}"


def parts_told_in_time(history):
    """A part is not `overdue` before its bound, and shows `applied` at most 5 s after it. Stages have no bound."""
    for answer in history.reports:
        commit = history.by_name.get(answer["body"]["txn"])
        if answer["kind"] != "answer" or not commit or commit.later:
            continue
        for device, state in ((part["device"], part["state"]) for part in answer["body"]["parts"]):
            bound_s = history.site["devices"][device]["wake_s"] + ACTION_BOUND_S
            is_early = state == "overdue" and answer["t"] < commit.decided + bound_s - CLOCK_SLACK_S
            if is_early or state != "applied" and answer["sent"] > history.due(commit.decided, bound_s + REPORTED_WITHIN_S, device):
                yield f"{device} showed as {state} {answer['sent'] - commit.decided:.1f} s after {commit}"


def _locks(history):
    """(device, locked, unlocked or None). The lines name no lock, so the oldest is taken to end first.

    A kill may swallow an `unlock` line, so a lock's span ends at a boot. The final probe finds one that lives on.
    """
    for device, lines in history.device_lines.items():
        held = deque()
        for line in lines:
            if line["event"] in ("lock", "offer"):
                held.append(line["t"])
            elif line["event"] == "unlock" and held:
                yield device, held.popleft(), line["t"]
            while line["event"] == "boot" and held:
                yield device, held.popleft(), line["t"]
        for locked in held:
            yield device, locked, None


def locks_end(history):
    """Each lock ends within 30 s, also when its coordinator or gateway never returns."""
    for device, locked, unlocked in _locks(history):
        if unlocked is None:
            yield f"{device} locked at {locked:.3f} and never unlocked"
        elif unlocked - locked > LOCK_BOUND_S and unlocked > history.due(locked, LOCK_BOUND_S, device):
            yield f"{device} locked at {locked:.3f} for {unlocked - locked:.1f} s"
