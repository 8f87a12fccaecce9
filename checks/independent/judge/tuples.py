"""Where tuples come from and where they go."""

from collections import Counter, defaultdict

from .lines import objection


def whole_transaction(history):
    """A commit did all that its lines say, with `else` only for a false `if`, and every value in range."""
    for commit in history.commits:
        if not commit.follows and (problem := objection(commit.lines, [(0, *op) for op in commit.ops] + commit.later)):
            yield f"{commit}: {problem}"
        for bag, name, value in commit.items("put"):
            if value > history.site["devices"].get(bag, {}).get("max", {}).get(name, value):
                yield f"{commit}: {value} is out of range"


def no_tuple_taken_twice(history):
    """No tuple is consumed by two commits."""
    for item, takers in history.takers.items():
        if len(takers) > 1:
            yield f"{item} was taken by {' and by '.join(map(str, takers))}"


def nothing_from_aborts(history):
    """Every tuple that anybody saw was there at the start, sensed, or put by a commit that had been asked for."""

    def is_explained(item, seen):
        if history.role(item) in ("sensor", "event"):
            return item in history.stimuli or item[1:] == ("ppm", 0)
        return item in history.initial or any(writer.start <= seen for writer in history.writers.get(item, ()))

    for commit in history.commits:
        for item in commit.items("rd", "get"):
            if not is_explained(item, commit.known):
                yield f"no commit had put {item}, which was seen by {commit}"
    for entry in history.all("read") + history.all("final"):
        for item in _items(entry["bag"], entry["tuples"]):
            if not is_explained(item, entry["t"]):
                yield f"no commit had put {item}, which was read at {entry['t']:.3f}"


def committed_survives(history):
    """After a last power cut, store bags and slots hold what the commits before their listing put and did not take."""
    history.need_listing()
    least, most = defaultdict(Counter), defaultdict(Counter)
    for item in history.initial | history.writers.keys():
        if history.role(item) in (None, "slot"):
            (puts, may_put), (takes, may_take) = (
                _how_many(history, commits.get(item, ()), item[0]) for commits in (history.writers, history.takers)
            )
            least[item[0]][item] = (item in history.initial) + puts - may_take
            most[item[0]][item] = (item in history.initial) + may_put - takes
    for bag in sorted(least.keys() | history.final.keys()):
        if bag not in history.final:
            yield f"{bag} was not there at the end"
            continue
        found = Counter(item for item in _items(bag, history.final[bag]) if history.role(item) in (None, "slot"))
        for item in +least[bag] - found:
            yield f"{item} is lost; it was put by {', '.join(map(str, history.writers.get(item, ['the site'])))}"
        for item in found - +most[bag]:
            yield f"{item} should not be there; taken by {list(map(str, history.takers.get(item, ())))}"


def conservation(history):
    """Each token ends in exactly one place, and each counter equals the commits that raised it."""
    history.need_listing()
    unit = history.site["token_unit"]
    final = [item for bag, tuples in history.final.items() for item in _items(bag, tuples)]
    before, after = (Counter(value // unit for _, name, value in items if name == "token") for items in (history.initial, final))
    raises, still_moving = defaultdict(list), set()
    for commit in history.commits:
        for bag, name, _ in commit.items("put"):
            if name == "count":
                raises[bag].append(commit)
        for bag, name, value in commit.items("get", "put"):
            if name == "token" and not history.is_listed(commit, bag):  # Bags are listed one after another.
                still_moving.add(value // unit)
    for token in (before.keys() | after.keys()) - still_moving:
        if before[token] != after[token]:
            yield f"token {token} exists {after[token]} times"
    for bag, name, first in history.initial:
        if name == "count":
            values = [value for other, value in history.final.get(bag, ()) if other == name]
            least, most = _how_many(history, raises[bag], bag)
            if len(values) != 1 or not least <= values[0] - first <= most:
                yield f"{bag} counts {values} after {least} to {most} commits raised it"


def _how_many(history, commits, bag):
    """How many of the commits the bag's listing must show, and how many it may."""
    shown = [history.is_listed(commit, bag) for commit in commits]
    return shown.count(True), len(shown) - shown.count(False)


def _items(bag, tuples):
    return [(bag, *pair) for pair in tuples]
