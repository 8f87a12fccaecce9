"""What stands after `then`. Each later op is carried out by a follow-up, which other promises take as a commit."""

import math
import re
from collections import Counter, defaultdict

from .history import CLOCK_SLACK_S, moment
from .holds import VERSION_SPREADS_S
from .reports import open_alarms

WAIT_FOR_STAGE_S = 25
NAMED_COMMIT = re.compile(r"its part of ([^\s,]+)")


def then_order(history):
    """A later stage acts once, after the earlier ones are applied and before any newer command; or it is superseded.

    What stands behind a superseded command waits until that one's alarm `dropped` is acknowledged, and is then carried out.
    Below `safety`, so does the rest of its own stage, if that commands a device or the superseded command is away from the home.
    """
    follow_ups, commands = defaultdict(list), defaultdict(list)
    for commit in history.commits:
        if commit.follows:
            follow_ups[commit.follows].append(commit)
        for item in commit.items("put"):
            if history.role(item) == "actuator":
                commands[item[:2]].append(commit)
    given_up = [report["body"] for report in history.reports if report["body"]["reason"] == "superseded"]
    superseded = {body.get("follows") for body in given_up}
    superseded_at = {(body.get("follows"), body["bag"]): moment(body["decided"]) for body in reversed(given_up)}
    for name in follow_ups.keys() - history.by_name.keys():
        yield f"{follow_ups[name][0]} follows no commit"
    stoppers = set()
    for commit in history.commits:
        if commit.later or commit.name in follow_ups:
            owed = Counter((op, item) for _, op, item in commit.later)
            done = Counter(op for follow_up in follow_ups[commit.name] for op in follow_up.ops)
            for op in done - owed:
                yield f"{op} was carried out once too often for {commit}"
            for _, item in owed - done:
                if not (commit.name in superseded and any(_may_supersede(history, c, commit) for c in commands[item[:2]])):
                    yield f"{item} was neither carried out nor rightly superseded, after {commit}"
            yield from _early_stages(history, commit, follow_ups[commit.name])
            for stage, op, item in commit.later:
                behind = {(verb, other) for at, verb, other in commit.later if at > stage}
                if done[op, item]:  # Otherwise another value took its place, since none is written twice.
                    continue
                if behind:
                    stoppers.add((commit.name, item[0]))
                    yield from _unbidden(history, commit, item, [each for each in follow_ups[commit.name] if behind & set(each.ops)])
                beside = {(verb, other) for at, verb, other in commit.later if at == stage and other[:2] != item[:2]}
                if _halts_its_stage(history, commit, item, beside):
                    stoppers.add((commit.name, item[0]))
                    since = superseded_at.get((commit.name, item[0]), -math.inf) + CLOCK_SLACK_S
                    rest = [each for each in follow_ups[commit.name] if beside & set(each.ops) and each.decided > since]
                    yield from _unbidden(history, commit, item, rest)
    for alarm in [entry["alarm"] for entry in history.all("acknowledge")] + open_alarms(history):
        if alarm["kind"] == "dropped" and _part_of(alarm) not in stoppers:
            yield f"no stage stood behind a superseded command there, and there is the alarm {alarm}"
    yield from _late_commands(history)


def _halts_its_stage(history, commit, item, beside):
    is_away = item[0].partition("/")[0] != commit.name.partition(".")[0]
    return commit.priority != "safety" and (is_away or any(other[0] in history.site["devices"] for _, other in beside))


def _part_of(alarm):
    return next(iter(NAMED_COMMIT.findall(alarm["text"])), None), alarm["subject"]


def _unbidden(history, commit, item, follow_ups):
    """An acknowledgement whose answer was lost may have arrived, so the first that was sent counts."""
    asked = [entry["sent"] for entry in history.all("acknowledge") if _part_of(entry["alarm"]) == (commit.name, item[0])]
    for follow_up in follow_ups:
        if commit.decided > stages_wait_since(history) and follow_up.decided < min(asked, default=math.inf) - CLOCK_SLACK_S:
            yield f"{follow_up} went on behind the superseded {item}, whose alarm was acknowledged at {asked}"


def stages_wait_since(history):
    """Up to 0.4.0 they waited neither behind a superseded command nor after a restore."""
    if versions := history.all("cluster version"):
        return min((entry["t"] for entry in versions if entry["version"] >= 5), default=math.inf) + VERSION_SPREADS_S
    return history.guarded + VERSION_SPREADS_S if history.all("upgrade") else -math.inf


def _may_supersede(history, newer, commit):
    newer = history.by_name.get(newer.follows, newer)
    waited_s = newer.decided - commit.decided + CLOCK_SLACK_S
    return newer is not commit and waited_s >= (0 if newer.priority == "safety" else WAIT_FOR_STAGE_S)


def _early_stages(history, commit, follow_ups):
    stage_of = {(op, item): stage for stage, op, item in commit.later}
    steps = [(0, commit), *((stage_of.get(follow_up.ops[0], 0), follow_up) for follow_up in follow_ups)]
    for stage, earlier in steps:
        lines = [line for part in history.parts(earlier) for line in history.changes.get(part, ())[:1]]
        not_before = max([earlier.decided, *(line["since"] for line in lines)])
        for later_stage, later in steps:
            if later_stage > stage and later.decided < not_before - CLOCK_SLACK_S:
                yield f"{later} was decided {not_before - later.decided:.3f} s or more before all had applied {earlier}"


def _late_commands(history):
    """A command that waited for its stage must not undo one that was asked for after its commit was reported."""
    for device in list(history.device_lines):
        newest, newest_start = None, -math.inf
        for _, item in history.acts(device):
            for writer in history.writers.get(item, ()):
                if writer.follows in history.by_name and history.by_name[writer.follows].known < newest_start:
                    yield f"{writer} undid the newer {newest}"
                if writer.start > newest_start:
                    newest, newest_start = writer, writer.start
