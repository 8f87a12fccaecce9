"""When rules fire. Each rule here has one `when` line, and each reading or event is a value of its own."""

import itertools
from collections import defaultdict

from .history import CLOCK_SLACK_S, TIMER_SLACK_S
from .holds import VERSION_SPREADS_S
from .lines import LINE
from .reports import open_alarms


def once_a_match(history):
    """No match commits twice, and a rule takes its events in order.

    A `safety` rule may commit again once for each time that its sensor was blind, if it says so and names that sensor.
    """
    for cause, commits in history.firings.items():
        if any(commit.unheard is None for commit in sorted(commits, key=lambda commit: commit.decided)[1:]):
            yield f"{cause} fired {' and '.join(map(str, commits))}"
    repeaters = {commits[0].rule for commits in history.firings.values() if len(commits) > 1}
    for alarm in open_alarms(history):
        if alarm["kind"] == "repeat" and alarm["subject"] not in repeaters:
            yield f"no match of its rule committed twice, and there is the alarm {alarm}"
    by_rule = defaultdict(list)
    for commit in sorted(history.commits, key=lambda commit: commit.decided):
        by_rule[commit.rule].append(commit)
    for commits in by_rule.values():
        excuses = set()
        for before, commit in zip([None, *commits], commits):
            if commit.unheard is not None:
                unused = [t for t in _blind_since(history, before, commit) if t not in excuses]
                excuses.update(unused[:1])
                if not unused:
                    yield f"{commit} says that it may be a repeat, with {commit.unheard} unheard, and had no cause"
    for device in list(history.device_lines):
        places = {item: n for n, (_, item) in enumerate(history.device_items(device, "publish"))}
        taken = [item for _, item in history.device_items(device, "take") if item in places]
        newest, newest_of_rule = None, {}
        for item in taken:
            rule = next((commit.rule for commit in history.takers[item]), None)
            for ahead in (newest_of_rule.get(rule), newest if _orders_rivals(history, newest) else None):
                if ahead and places[ahead] > places[item]:
                    yield f"{device} gave up {item} after the later {ahead}"
            newest = max(filter(None, (newest, item)), key=places.get)
            newest_of_rule[rule] = max(filter(None, (newest_of_rule.get(rule), item)), key=places.get)


def _orders_rivals(history, event):
    """Whether the event was taken under this release's order. 0.4.1 orders only each rule's own, and version 6 ends its rule."""
    since = history.latching + VERSION_SPREADS_S
    return not history.is_upgraded or any(commit.decided > since for commit in history.takers.get(event, ()))


def events_in_order(history):
    """One device's events take effect in the order in which they occurred, if their rules command one output at one priority."""
    for device in list(history.device_lines):
        latest = {}
        for _, item in history.acts(device):
            for writer in history.writers.get(item, ()):
                commit = history.by_name.get(writer.follows, writer)
                verb, event = commit.ops[0]
                if commit.rule and verb == "get" and event in history.stimuli:
                    queue = event[0], item[1], history.priority_of(commit.rule)
                    before, latest[queue] = latest.get(queue, event), event
                    is_promised = _orders_rivals(history, before) or any(each.rule == commit.rule for each in history.takers[before])
                    if is_promised and history.stimuli[event]["sent"] < history.stimuli[before]["sent"]:
                        yield f"{device} took {item} for {event}, after its command for the later {before}"


def _blind_since(history, before, commit):
    """The blind times that can excuse this commit's doubt whether it repeats the one before."""
    verb, (sensor, *_) = commit.ops[0]
    if before is None or (verb, history.priority_of(commit.rule), commit.unheard) != ("rd", "safety", [sensor]):
        return []
    return [t for t in history.blind_times(sensor) if before.start <= t <= commit.known + TIMER_SLACK_S]


def match_timing(history):
    """`at most every` keeps a rule's commits apart, and `when for` waits until its match has lasted."""
    by_rule = defaultdict(list)
    for commit in history.commits:
        by_rule[commit.rule or ""].append(commit)
    for rule, commits in by_rule.items():
        template = rule.partition(":")[0]
        if every_s := history.site["every_s"].get(template):
            for first, second in itertools.pairwise(sorted(commits, key=lambda commit: commit.decided)):
                if second.decided - first.decided < every_s - CLOCK_SLACK_S:
                    yield f"{second} came {second.decided - first.decided:.3f} s after {first}"
        if for_s := history.site["for_s"].get(template):
            beginnings = _beginnings(history, commits[0].ops[0][1][0])
            for commit in commits:
                if (lasted_s := commit.decided - beginnings.get(commit.ops[0][1], -for_s)) < for_s - CLOCK_SLACK_S:
                    yield f"{commit} came {lasted_s:.3f} s after its match began"


def events_expire(history):
    """No commit takes an event that has expired, or that should have by the time its firing began."""
    for device, about in history.site["devices"].items():
        if not about["roles"].keys() & history.site["taken_within_s"].keys():
            continue
        for line, item in history.device_items(device, "publish", "expire"):
            latest = history.timer_ends(device, line["t"] + history.site["taken_within_s"][item[1]])
            for commit in history.takers.get(item, ()):
                if line["event"] == "expire" or commit.decided > latest:
                    yield f"{commit} was decided {commit.decided - line['t']:.3f} s after the event's `{line['event']}`"


def _beginnings(history, sensor):
    """For each reading that fits, when the first of its unbroken run was sensed."""
    published = [item for _, item in history.device_items(sensor, "publish")]
    runs = [list(run) for fits, run in itertools.groupby(published, key=lambda item: item[2] > 1000) if fits]
    return {item: history.stimuli[run[0]]["sent"] for run in runs if run[0] in history.stimuli for item in run}


def no_match_forgotten(history):
    """Each event that has not expired, and each reading that still matches at the end, has fired its rule."""
    for rule, lines in history.site["rules"].items():
        verb, device = LINE.fullmatch(lines[0]).group(1, 2)
        published = [item for _, item in history.device_items(device, "publish")]
        expired = {item for _, item in history.device_items(device, "expire") if item[1] in history.site["taken_within_s"]}
        for item in published if verb == "get" else [item for item in published[-1:] if item[2] > 1000]:
            if item not in history.firings and item not in expired:
                yield f"{rule} never fired for {item}"
