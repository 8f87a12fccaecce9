"""Works out which commits a backup must have, from what it shows, and whether it then shows all of each."""

from collections import Counter

from .history import CLOCK_SLACK_S, Unjudged
from .stages import stages_wait_since


def whole_backup(history):
    """A backup has every commit wholly or not at all, and all that were answered before it began."""
    if not history.all("backup"):
        raise Unjudged("no backup was taken and read")
    puts = {
        commit: commit.items("put") + [item for _, op, item in commit.later if op == "put"]
        for commit in history.commits
        if not commit.follows  # What waits after `then` is saved as done.
    }
    origins = {item: commit for commit, items in puts.items() for item in items}
    for backup in history.all("backup"):
        items = [item for item in map(tuple, backup["items"]) if not item[0].endswith("/health")]
        saved = Counter(item for item in items if history.role(item) not in ("sensor", "event"))
        for item, count in saved.items():
            if count > 1 or item not in origins and item not in history.initial:
                yield f"the backup of {backup['t']:.3f} has {item} {count} times, more than was put"
        included = _included(history, backup, saved, puts, origins)
        for problem in _problems(history, backup, saved, puts, included):
            yield f"the backup of {backup['sent']:.3f}..{backup['t']:.3f} {problem}"


def exact_restore(history):
    """After a restore, the store bags hold what the backup has, and nothing else. What waited after `then` waits again, unseen."""
    if not history.all("backup") or not history.all("stock taken"):
        raise Unjudged("no backup was restored")
    restored = Counter((entry["bag"], *pair) for entry in history.all("restored") for pair in entry["tuples"])
    for backup in history.all("backup")[-1:]:
        saved = Counter(tuple(item) for item in backup["items"] if item[0] not in history.site["devices"])
        waiting = Counter(tuple(item) for item in backup.get("waiting", ()) if item[0] not in history.site["devices"])
        yield from _wrongly_waiting(history, backup, saved, waiting)
        saved -= waiting
        for item in (saved - restored) + (restored - saved):
            if not item[0].endswith("/health"):
                yield f"the backup has {item} {saved[item]} times, and its restore {restored[item]} times"


def _wrongly_waiting(history, backup, saved, waiting):
    """The backup's word is checked against the record: when was each tuple that stands after `then` put?"""
    staged = {item for commit in history.commits for _, op, item in commit.later if op == "put"}
    for item in waiting:
        if item not in staged or item not in saved or any(put.known < backup["sent"] for put in history.writers.get(item, ())):
            yield f"the backup of {backup['sent']:.3f} has {item} as waiting after `then`, which it was not"
    for item in staged & saved.keys() - waiting.keys() if backup["sent"] > stages_wait_since(history) else ():
        if all(put.decided > backup["t"] + CLOCK_SLACK_S for put in history.writers.get(item, ())):
            yield f"{item} still waited after `then` at {backup['t']:.3f}, and the backup does not say so"


def _is_counted(history, item):
    return history.role(item) in (None, "slot")


def _included(history, backup, saved, puts, origins):
    """Why each commit has to be in it."""
    why = {}
    queue = [(commit, "it was answered before") for commit in puts if commit.known < backup["sent"]]
    queue += [(origins[item], f"it put {item}") for item in saved if item in origins]

    def follow_gone(items):
        for item in items:
            if item not in saved and _is_counted(history, item):
                queue.extend((taker, f"{item} is gone") for taker in history.takers.get(item, ()))

    follow_gone(history.initial)
    for commit, reason in queue:
        if commit not in why:
            why[commit] = reason
            follow_gone(puts[commit])
            queue.extend((origins[item], f"{commit.name} took {item}") for item in commit.items("get") if item in origins)
    return why


def _problems(history, backup, saved, puts, included):
    positions = {item[:2]: item for item in saved}
    for item in history.initial:
        if _is_counted(history, item) and item not in saved and item not in history.takers:
            yield f"lacks {item}, which the site put"
    for commit, why in included.items():
        wrongs = ["was asked for afterwards"] if commit.start > backup["t"] else []
        wrongs += [f"it still has {item}" for item in commit.items("get") if item in saved]
        for item in puts[commit]:
            if item in saved:
                continue
            if _is_counted(history, item):
                wrongs += [f"it lacks {item}"] if item not in history.takers else []
            elif _is_older(history, positions.get(item[:2]), item):
                wrongs.append(f"it has {positions.get(item[:2])}, which {item} replaced")
        for wrong in wrongs:
            yield f"has {commit}, as {why}; but {wrong}"


def _is_older(history, shown, item):
    """Whether the device itself went from `shown` to `item`."""
    if ("act", item) not in history.changes:
        return False
    order = [acted for _, acted in history.acts(item[0])]
    return shown is None or shown in history.initial or shown in order[: order.index(item)]
