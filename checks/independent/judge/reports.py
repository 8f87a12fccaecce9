"""What the cluster tells people at the end: alarms, history and health."""

from collections import Counter

from .history import Unjudged


def alarms_kept(history):
    """An alarm is open, once, if and only if a commit raised it."""
    if not history.all("alarms"):
        raise Unjudged("the run ended before the alarms were read")
    raised = Counter(f"{text} {value}" for commit in history.commits for _, text, value in commit.items("alarm"))
    shown = Counter(alarm["text"] for alarm in open_alarms(history) if alarm["kind"] == "raised")
    for text in raised - shown:
        yield f"the alarm `{text}` was committed, and is not open"
    for text in shown - raised:
        yield f"the alarm `{text}` is open, and no commit accounts for it"


def open_alarms(history):
    latest = {entry["building"]: entry["alarms"] for entry in history.all("alarms")}
    return [alarm for alarms in latest.values() for alarm in alarms]


def true_history(history):
    """History tells each decision as it was reported, once, and lacks no more commits than it owns up to."""
    reported = {report["body"]["txn"]: report["body"] for report in history.reports}
    for past in history.all("past"):
        listed = Counter(txn for txn, outcome, _ in past["decisions"] if outcome == "committed")
        for txn, outcome, ops in past["decisions"]:
            body = reported.get(txn) if txn else None
            if outcome != body["outcome"] or not history.are_same_ops(ops, body["ops"]) if body else outcome == "committed":
                yield f"history has {txn} as {outcome} {ops}; it was reported as {body}"
        for txn in (txn for txn, count in listed.items() if count > 1):
            yield f"history has {txn} {listed[txn]} times"
        lacking = [txn for txn in history.by_name if txn.startswith(past["building"] + ".") and txn not in listed]
        if len(lacking) > past["missed"]:
            yield f"{past['building']} owns up to {past['missed']} missed decisions, and lacks {len(lacking)}: {lacking[:5]}"


def true_health(history):
    """A device that has just voted is `ok`. One that was needed and cannot answer is not, and has an alarm."""
    states = {device: state for entry in history.all("health") for device, state in entry["states"].items()}
    probes = [commit for commit in history.commits if history.requests.get(commit.key, {}).get("shape") == "probe"]
    for device in {item[0] for commit in probes for item in commit.items("rd")}:
        if states.get(device) != "ok":
            yield f"{device} has just voted, and its health is {states.get(device)}"
    alarmed = {alarm["subject"] for alarm in open_alarms(history) if alarm["kind"] == "silent"}
    for device in (entry["device"] for entry in history.all("replace")[-2:] if states):
        if states.get(device) == "ok" or states.get(device) == "silent" and device not in alarmed:
            yield f"{device} has no unit; its health is {states.get(device)}, and alarms name {sorted(alarmed)}"
