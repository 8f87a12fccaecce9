"""Matches that were over before their rule could commit."""

import itertools
from collections import Counter, defaultdict

from .history import CLOCK_SLACK_S, TIMER_SLACK_S, moment
from .lines import LINE
from .reports import open_alarms

SUMMARY_SPAN_S = 23  # A report leaves its gateway once it is 20 s old and has waited 3 s.


def no_silent_miss(history):
    """Each match that ends without a commit has an attempt of its own on record, and an alarm if its rule calls a person.

    The matches among skipped readings may share one that says "may have missed".
    """
    attempts, alarms = _failed_attempts(history), _missed_alarms(history)
    for rule in history.site["rules"]:
        summaries = [moment(body["decided"]) for body in attempts[rule] if _may_be_a_summary(history, body)]
        lost = [
            (began, item) for began, item in _lost_matches(history, rule)
            if not any(began <= told <= history.due(began, SUMMARY_SPAN_S + TIMER_SLACK_S, item[0]) for told in summaries)
        ]
        # An attempt cannot be for a match that began after it, so the newest matches have the fewest to choose from.
        times = sorted((moment(body["decided"]) for body in attempts[rule]), reverse=True)
        for n, (began, item) in enumerate(sorted(lost, reverse=True)):
            if n >= len(times) or times[n] < began - CLOCK_SLACK_S:
                yield f"{rule} lost {n + 1} matches from {item} at {began:.3f} on, and has {n} failed attempts since"
                break
        if _calls_a_person(history, rule) and history.all("alarms") and alarms[rule] < len(lost):
            yield f"{rule} lost {len(lost)} matches, and its `missed` alarms count {alarms[rule]}: {lost[:5]}"


def missed_is_true(history):
    """A rule is recorded as `missed`, or raises that alarm, no more often than something set it off in vain.

    Beyond that it "may have missed" one match for each time that its sensor was blind, and then names no other device.
    """
    attempts, alarms, sure_alarms = _failed_attempts(history), _missed_alarms(history), _missed_alarms(history, only_sure=True)
    sensed = defaultdict(list)
    for item in history.stimuli:
        sensed[item[0]].append(item)
    for rule, lines in history.site["rules"].items():
        verb, device = LINE.fullmatch(lines[0]).group(1, 2)
        in_vain = sum(item not in history.firings and (verb == "get" or item[2] > 1000) for item in sensed[device])
        missed = [body for body in attempts[rule] if body["reason"] == "missed"]
        doubtful = [body for body in missed if body.get("may_have_missed")]
        told, blind = max(len(missed) - len(doubtful), sure_alarms[rule]), len(history.blind_times(device))
        if told > in_vain:
            yield f"{rule} is said to have missed {told} matches, and only {in_vain} samples did not fire it"
        elif (told := max(len(missed), alarms[rule])) > in_vain + blind:
            yield f"{rule} may have missed {told} matches, with {in_vain} samples that did not fire it and {blind} blind times"
        for body in doubtful:
            if not _has_cause_for_doubt(history, body, device) and not _may_be_a_summary(history, body):
                yield f"{body['txn']} may have missed a match, with {body.get('unheard')} unheard, and had no cause"


def _has_cause_for_doubt(history, body, device):
    """It names the sensor after a blind time or an outage. It names nobody only if the coordinators had an outage."""
    told, unheard = moment(body["decided"]) + TIMER_SLACK_S, body.get("unheard", [])
    outages = {outage["of"] for outage in history.all("outage") if outage["start"] <= told}
    if not unheard:
        return "coordinators" in outages
    return unheard == [device] and bool(outages or any(t <= told for t in history.blind_times(device)))


def _may_be_a_summary(history, body):
    """It names a sensor whose readings may be skipped, and an alarm of that building tells that some were.

    A run that was cut short has no alarms to show, and does not pass in any case.
    """
    lines = history.site["rules"][body["rule"]]
    verb, sensor = LINE.fullmatch(lines[0]).group(1, 2)
    building = sensor.partition("/")[0]
    changed = {line.split()[1].partition("/")[0] for line in lines if line.startswith(("put ", "get ", "set "))}
    return (
        (verb, body.get("may_have_missed"), body.get("unheard")) == ("rd", True, [sensor])
        and changed <= {building} and not _calls_a_person(history, body["rule"])
        and (
            not (history.all("alarms") or history.all("stock taken"))
            or any(alarm["kind"] == "skipped" and alarm["subject"] == building for alarm in open_alarms(history))
        )
    )


def _calls_a_person(history, rule):
    return history.priority_of(rule) == "safety" or any(line.startswith("alarm ") for line in history.site["rules"][rule])


def _failed_attempts(history):
    by_rule = defaultdict(list)
    for body in {report["body"]["txn"]: report["body"] for report in history.reports}.values():
        if body.get("rule") and body["outcome"] != "committed":
            by_rule[body["rule"]].append(body)
    return by_rule


def _missed_alarms(history, only_sure=False):
    counts = Counter()
    for alarm in open_alarms(history):
        if alarm["kind"] == "missed" and not (only_sure and "may have missed" in alarm.get("text", "")):
            counts[alarm["subject"]] += alarm["count"]
    return counts


def _lost_matches(history, rule):
    """(when it was sensed, its first item) for each match that is over and never committed. 0.1.0 kept no such record."""
    verb, device = LINE.fullmatch(history.site["rules"][rule][0]).group(1, 2)
    if verb == "get":
        matches = [[item] for _, item in history.device_items(device, "expire")]
    else:
        matches = _ended_runs(history, device, history.site["for_s"].get(rule.partition(":")[0]))
    return [
        (history.stimuli[match[0]]["sent"], match[0])
        for match in matches
        if history.stimuli.get(match[0], {}).get("sent", 0) > history.upgraded
        and not any(item in history.firings for item in match)
    ]


def _ended_runs(history, sensor, for_s):
    """The unbroken runs of readings that fit. With `for_s`, only those that surely lasted so long, with power."""
    published = history.device_items(sensor, "publish")
    groups = [list(run) for _, run in itertools.groupby(published, key=lambda pair: pair[1][2] > 1000)]
    for run, following in itertools.pairwise(groups):
        (line, first), ender = run[0], history.stimuli.get(following[0][1])
        has_lasted = not for_s or ender and ender["sent"] - line["t"] > for_s + TIMER_SLACK_S
        if first[2] > 1000 and has_lasted:
            yield [item for _, item in run]
