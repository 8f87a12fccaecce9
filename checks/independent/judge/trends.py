"""The trends, against what the hardware was given and did. No value is used twice, so each row has one cause."""

import itertools

from .history import HELD, Unjudged

FIRST_READING = 0


def true_trends(history):
    """Each value in a trend was that point's reading, event or committed output. They come once each, and in their true order."""
    commanded = history.initial | {item for commit in history.commits for item in commit.items("put", "hold")}
    for entry in history.all("trends"):
        device = entry["device"]
        for point, rows in entry["rows"].items():
            role = history.role((device, point))
            is_input = role in ("sensor", "event")
            for item in {(device, point, row["value"]) for row in rows if row["value"] is not None}:
                is_first = role == "sensor" and item[2] == FIRST_READING
                if item not in (history.stimuli if is_input else commanded) and not is_first:
                    yield f"a trend shows {item}, which the point never had"
            if role in HELD:  # A value comes back when a hold above it ends.
                continue
            items = [(device, point, row["value"]) for row in rows if _is_dated(row, role)]
            if is_input:
                places = {item: history.stimuli[item]["sent"] for item in items if item in history.stimuli}
            else:
                places = {item: n for n, (_, item) in enumerate(history.acts(device))}
            for item, following in itertools.pairwise(item for item in items if item in places):
                if places[item] >= places[following]:
                    yield f"a trend shows {item} and then {following}, which did not come after it"


def _is_dated(row, role):
    """A sensor's instants are the least and the greatest of skipped readings, in that order."""
    return row["value"] is not None and not row.get("carried") and not (role == "sensor" and row.get("instant"))


def trends_are_whole(history):
    """A trend has each reading and event that a commit used, and each command that its actuator carried out."""
    whole = [entry for entry in history.all("trends") if entry["is_whole"]]
    if not whole:
        raise Unjudged("the run ended before the trends were read")
    shown = {(entry["device"], point, row["value"]) for entry in whole for point, rows in entry["rows"].items() for row in rows}
    devices = {entry["device"] for entry in whole}
    used = {item for commit in history.commits for item in commit.items("rd", "get") if item in history.stimuli and item[0] in devices}
    done = {item for device in devices for _, item in history.acts(device) if item in history.writers}
    for item in sorted((used | done) - shown):
        yield f"its trend lacks {item}"
