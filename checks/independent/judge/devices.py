"""What the devices say they did, against what was committed."""

import bisect
import itertools
import math
from collections import defaultdict

from .history import CLOCK_SLACK_S

STALE_BOUND_S = 2
FINAL = ("applied", "superseded", "dropped")


def parts(history):
    """(commit, event, item) for each change that a commit asks of a device."""
    return [(commit, *part) for commit in history.commits for part in history.parts(commit)]


def act_only_after_commit(history):
    """A device changes only for a commit, and not before its decision."""
    askers = {(event, item): commit for commit, event, item in parts(history)}
    for change, (line, *_) in history.changes.items():
        if change not in askers:
            yield f"no commit asked for {change} at {line['t']:.3f}"
        elif line["t"] < max(askers[change].start, askers[change].decided - CLOCK_SLACK_S):
            yield f"{change} at {line['t']:.3f} came before the decision of {askers[change]}"


def exactly_its_part(history):
    """Each device applies each of its parts once, and an actuator ends at its last command."""
    times = history.changes
    unprinted = {}
    for commit, event, item in parts(history):
        count = len(times.get((event, item), ()))
        if count > 1 or count == 0 and not fell_in_a_kill(history, commit, item[0], unprinted):
            yield f"{event} {item} happened {count} times for {commit}"
    for device, tuples in history.final.items():
        acted = [item for _, item in history.acts(device)] if device in history.site["devices"] else []
        shown = [all(history.is_listed(writer, device) for writer in history.writers.get(item, ())) for item in acted]
        last = {item[1]: item for item, is_shown in zip(acted, shown) if is_shown}
        for name, value in tuples:
            item = (device, name, value)
            if any(history.is_listed(writer, device) is None for writer in history.writers.get(item, ())):
                continue
            is_unprinted = device in unprinted.values() and item in history.writers and ("act", item) not in times
            if last.get(name, item) != item and not is_unprinted:
                yield f"{device} last moved to {last[name]}, but its bag holds {item}"


def fell_in_a_kill(history, commit, device, unprinted):
    """A kill can fall between one device's flash write and its printing of it: so one device a kill, at most."""
    about = history.site["devices"][device]
    due = history.due(commit.decided, about["wake_s"] + 10, device)
    return any(
        about["cell"] in kill["cells"] and commit.decided <= kill["t"] <= due and unprinted.setdefault(n, device) == device
        for n, kill in enumerate(history.all("devices killed"))
    )


def pending_until_applied(history):
    """Each device that a commit changes has a part, which shows `applied` only once it is, and in the end does.

    Only a later stage that was never carried out ends as `superseded`. No device here leaves or is wiped, so none is `dropped`.
    """
    wanted = defaultdict(list)
    for commit, event, item in parts(history):
        wanted[commit.follows or commit.name].append((event, item))
    for report in history.reports:
        if report["kind"] != "answer":
            continue
        states = {part["device"]: part["state"] for part in report["body"]["parts"]}
        commit, done_items = history.by_name.get(report["body"]["txn"]), {item for _, item in wanted[report["body"]["txn"]]}
        passed_over = {item[0] for _, _, item in (commit.later if commit else ()) if item not in done_items}
        for device, state in states.items():
            is_wrong = state == "dropped" or state == "superseded" and device not in passed_over
            if is_wrong or report["how"] == "last look" and device in passed_over and state not in FINAL:
                yield f"{report['key']} showed {device} as {state} at {report['t']:.3f}"
        for event, item in wanted[report["body"]["txn"]]:
            state, done = states.get(item[0]), [line["t"] for line in history.changes.get((event, item), ())]
            is_early = state == "applied" and done and done[0] > report["t"]
            if state is None or is_early or report["how"] == "last look" and state not in FINAL:
                yield f"{report['key']} showed {item[0]} as {state} at {report['t']:.3f}; its {event} was at {done}"


def valid_at_decision(history):
    """Each reading that a commit relied on was the one that its sensor had published, and held, at the decision."""
    for commit, item, evidence in _replaced_readings(history):
        if not _is_fault_of_old_release(history, commit, item):
            yield evidence


def _replaced_readings(history):
    published = {}
    for commit in history.commits:
        for item in commit.items("rd"):
            if history.role(item) != "sensor":
                continue
            if item[0] not in published:
                published[item[0]] = history.device_items(item[0], "publish")
            lines = published[item[0]]
            # Lines are read late, so the one in force is the last read before the decision or any after it.
            count = bisect.bisect_left(lines, commit.decided - CLOCK_SLACK_S, key=lambda pair: pair[0]["t"])
            candidates = [other for _, other in lines[max(0, count - 1) :]]
            if item not in candidates and not _may_be_unprinted(history, item, lines):
                had = lines[max(0, count - 1) : count]
                yield commit, item, f"{commit} was decided at {commit.decided:.3f}; the sensor had {had}"


def fresh_votes(history):
    """No commit rests on a reading that its sensor had seen change over 2 s before, however many shared the vote."""
    replaced = {}
    for device, about in history.site["devices"].items():
        if "sensor" in about["roles"].values():
            for (_, item), (line, following) in itertools.pairwise(history.device_items(device, "sample")):
                if following != item and item in history.stimuli:
                    replaced[item] = line["t"]
    for commit in history.commits:
        for item in commit.items("rd"):
            stale_s = commit.decided - replaced.get(item, math.inf)
            if stale_s > STALE_BOUND_S + CLOCK_SLACK_S and not _is_fault_of_old_release(history, commit, item):
                yield f"{commit} was decided {stale_s:.3f} s or more after the sensor had sampled another value than {item}"


def stale_readings_of_old_release(history):
    """How many replaced readings 0.1.0 told to clients before an upgrade. The report shows them, and they fail no run."""
    return sum(_is_fault_of_old_release(history, commit, item) for commit, item, _ in _replaced_readings(history))


def _is_fault_of_old_release(history, commit, item):
    """0.1.0 locked only the pattern of a reading that a client bound and did not use, so it could tell an earlier one."""
    return (
        commit.decided < history.upgraded
        and history.requests.get(commit.key, {}).get("shape") == "consult"
        and any(other == item and line["t"] < commit.known for line, other in history.device_items(item[0], "publish"))
    )


def _may_be_unprinted(history, item, lines):
    if item not in history.stimuli or any(other == item for _, other in lines):
        return False
    cell, sent = history.site["devices"][item[0]]["cell"], history.stimuli[item]["sent"]
    return any(cell in kill["cells"] and sent < kill["t"] < sent + 30 for kill in history.all("devices killed"))
