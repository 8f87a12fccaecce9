"""What goes on working through a fault that lasts, and after an outage."""

import math
from collections import defaultdict

from .history import moment

SERVED_SHARE = 0.9
RULE_DEADLINE_S = 5
RESUMES_WITHIN_S = 10
REJOINS_WITHIN_S = 5


def stretches(history):
    """(stretch, the waits of the rooms' presses in it, shortest first). A wait runs to its decision."""
    presses = [(entry["sent"], item) for item, entry in history.stimuli.items() if item[0].endswith("/button")]
    for stretch in history.all("stretch"):
        yield stretch, sorted(
            _decided(history, item) - sent
            for sent, item in presses
            if stretch["start"] <= sent <= stretch["t"] - RULE_DEADLINE_S / 2
        )


def _decided(history, press):
    return min((commit.decided for commit in history.firings.get(press, ())), default=math.inf)


def keeps_serving(history):
    """Through a cut, slow nodes or an upgrade, and soon after an outage, nine in ten presses are decided within the deadline."""
    for stretch, waits in stretches(history):
        served = sum(wait <= RULE_DEADLINE_S for wait in waits)
        if not waits or served < SERVED_SHARE * len(waits):
            yield f"{stretch['what']}, {stretch['start']:.3f}..{stretch['t']:.3f}: {served} of {len(waits)} presses served"


def rules_resume(history):
    """A rule with an event that waited out a long outage is tried within 10 s of its end, and not merely paced."""
    tried = defaultdict(list)
    for body in (report["body"] for report in history.reports if report["body"].get("rule")):
        if body["reason"] != "budget":
            tried[body["rule"]].append(moment(body["decided"]))
    for back in history.all("back"):
        due = back["t"] + RESUMES_WITHIN_S + RULE_DEADLINE_S
        for rule, lines in history.site["rules"].items():
            device = lines[0].split()[1]
            if device.endswith("/button") and not any(back["t"] <= t <= due for t in tried[rule]):
                for line, item in history.device_items(device, "publish"):
                    if line["t"] < back["t"] and _decided(history, item) > due:
                        yield f"{item} waited for {rule} after {back['what']}, from {back['t']:.3f} until after {due:.3f}"
                        break


def true_spare(history):
    """The status says how many more coordinators may fail, and calls none safe to restart when none may."""
    for entry in history.all("spare"):
        spare = entry["coordinators"] // 2 - len(entry["dead"])
        if entry["failures_to_spare"] != spare or bool(entry["safe"]) != (spare > 0):
            yield f"{spare} more may fail, and the status says {entry}"


def version_waits_for_all(history):
    """The cluster version stays while a coordinator is on the old release, and has risen once none is."""
    entries = history.all("cluster version")
    for entry in entries[1:]:
        if entry["version"] != entries[0]["version"] if entry["old"] else entry["version"] <= entries[0]["version"]:
            yield f"it was {entries[0]['version']}, and is {entry['version']} with {entry['old']} on the old release"


def rejoins_in_time(history):
    """A coordinator that is started again has rejoined 5 s after it began to serve."""
    last_no = {(entry["node"], entry["serving_since"]): entry["sent"] for entry in history.all("rejoining")}
    for (node, since), sent in last_no.items():
        if sent > since + REJOINS_WITHIN_S:
            yield f"{node} served from {since:.3f}, and had not rejoined {sent - since:.1f} s later"
