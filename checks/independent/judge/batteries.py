"""The part of docs/guide/batteries.md that shows in outcomes. What a device has spent cannot be seen from outside."""

import math
from collections import defaultdict

from .history import moment

QUIET_S = 60
FIRST_LIMIT_S = 1.62 * 86.4  # A device must have been awake this long before work that commits is held back.


def budget_is_earned(history):
    """`budget` follows failures or minutes of work, and never meets the first `manual` or `safety` request in a minute."""
    bodies = {report["body"].get("key") or report["body"]["txn"]: report["body"] for report in history.reports}.values()
    refused = [body for body in bodies if body["reason"] == "budget"]
    first_failure, urgent = defaultdict(lambda: math.inf), defaultdict(list)
    for body in bodies if refused else ():
        for bag in _bags(history, body):
            if body["outcome"] != "committed" and body["reason"] != "budget":
                first_failure[bag] = min(first_failure[bag], _asked(history, body))
            if _is_urgent(history, body):
                urgent[bag].append(body)
    for body in refused:
        asked, bag = _asked(history, body), body["bag"]
        told = moment(body["decided"]) if body["decided"] else math.inf
        if first_failure[bag] > told and told - history.site["t"] < FIRST_LIMIT_S:
            yield f"nothing had failed on {bag}, and it cannot have spent its allowance: {body}"
        others = (other for other in urgent[bag] if other is not body)
        if _is_urgent(history, body) and not any(asked - QUIET_S <= _asked(history, other) <= told for other in others):
            yield f"the first urgent request after a quiet minute was turned away: {body}"


def _asked(history, body):
    return history.requests[body["key"]]["t"] if body.get("key") in history.requests else moment(body["begun"])


def _is_urgent(history, body):
    return history.requests.get(body.get("key"), {}).get("priority") in ("manual", "safety")


def _bags(history, body):
    request = history.requests.get(body.get("key"))
    lines = request["lines"].split("\n") if request else history.site["rules"].get(body.get("rule"), ())
    return {word for line in lines for word in line.split()[1:2]} | {body["bag"]}
