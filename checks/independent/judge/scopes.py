"""What tokens with a scope and an expiry were shown, and what they changed."""

import math
import re

from .history import CLOCK_SLACK_S, Unjudged
from .keys import NO_OUTCOME_YET

RANKS = ("viewer", "operator", "admin")
NAME = re.compile(r"[\w-]+(?:/[\w-]+)+")
AS_WRITTEN = ("why", "rule", "owner", "text")  # These may mention anything.
TURNED_AWAY = NO_OUTCOME_YET - {202} | {401}
CLOCK_NOTICED_S = 2


def scopes_hold(history):
    """No coordinator shows or changes anything outside a token's scope, or forbids what is inside it."""
    tokens, bags = _tokens(history), history.site["devices"].keys() | history.final.keys()
    found = []
    for ask in history.all("guest"):
        token = tokens[ask["token"]]
        is_allowed = _allows(token, ask["needs"])
        if ask["status"] not in TURNED_AWAY | ({200, 202} if is_allowed else {403}):
            found.append(f"{token['roles']} got {ask}")
        if not is_allowed and _has_run(history, ask):
            found.append(f"{token['roles']} ran {ask}")
    for shown in history.all("guest outcome") + [ask for ask in history.all("guest") if ask["status"] == 200]:
        token = tokens[shown["token"]]
        if hidden := sorted(name for name in bags & set(_names(shown["body"])) if not _allows(token, [("viewer", name)])):
            found.append(f"{token['roles']} was shown {hidden} in {shown}")
    if not found and not {200, 403} <= {ask["status"] for ask in history.all("guest")}:
        raise Unjudged("guests were not both served and refused")
    return found


def tokens_expire(history):
    """A token works until its end, by the clock of the coordinator that is asked. After that it gets and starts nothing."""
    tokens, found, refusals = _tokens(history), [], 0
    for ask in history.all("guest"):
        expires = tokens[ask["token"]]["expires"]
        if ask["sent"] + _least_error_s(history, ask, ask["sent"]) > expires + CLOCK_SLACK_S:
            refusals += ask["status"] == 401
            if ask["status"] not in TURNED_AWAY or _has_run(history, ask):
                found.append(f"a token that expired at {expires} was taken in {ask}")
        elif ask["status"] == 401 and ask["t"] < expires - CLOCK_SLACK_S and not _was_a_clock_ahead(history, ask["t"]):
            found.append(f"a token that was good until {expires} was refused in {ask}")
    for shown in history.all("guest outcome"):
        expires, commit = tokens[shown["token"]]["expires"], history.by_name.get(shown["body"]["txn"])
        if commit and commit.start + _least_error_s(history, shown, commit.start) > expires + CLOCK_SLACK_S:
            found.append(f"the stream of a token that expired at {expires} had {commit}, from coordinator {shown['coordinator']}")
    if not found and not refusals:
        raise Unjudged("no expired token was answered")
    return found


def _tokens(history):
    return {token["name"]: token for token in history.all("guest token")}


def _allows(token, needs):
    roles = [role.split("@") for role in token["roles"]]
    return all(
        any(RANKS.index(role) >= RANKS.index(needed) and f"{name}/".startswith(f"{zone}/") for role, zone in roles)
        for needed, name in needs
    )


def _has_run(history, ask):
    return any(report["body"]["outcome"] != "refused" for report in history.reports_by_key.get(ask.get("key"), ()))


def _names(value):
    if isinstance(value, dict):
        value = [each for field, each in value.items() if field not in AS_WRITTEN]
    if isinstance(value, list):
        return [name for each in value for name in _names(each)]
    return NAME.findall(value) if isinstance(value, str) else []


def _least_error_s(history, entry, since):
    """How far ahead the coordinator's clock surely was while it had the request. One with no answer may be read at any later time."""
    until = math.inf if entry.get("status") == 0 else entry["t"]
    steps = [step for step in history.all("clock") if f"coordinator-{entry['coordinator']}" in step["nodes"] and step["t"] <= until]
    before = [0, *(step["hours"] for step in steps if step["t"] < since - CLOCK_NOTICED_S)]
    return 3600 * min([before[-1], *(step["hours"] for step in steps if step["t"] >= since - CLOCK_NOTICED_S)])


def _was_a_clock_ahead(history, t):
    """Such a clock ends a token early, and the catalog may then forget it."""
    return any(step["hours"] > 0 and step["t"] <= t for step in history.all("clock"))
