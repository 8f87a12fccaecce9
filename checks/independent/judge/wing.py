"""The wing's record, indexed. Its history gives the order of decisions, and its devices' one file the order of all that they did."""

import functools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from .history import CLOCK_SLACK_S, Unjudged, moment

PRIORITIES = ("comfort", "normal", "manual", "safety")
DEPOSED_S = 10  # A leader that is cut off may go on answering for a while.


@dataclass(eq=False)
class Decision:
    index: int
    body: dict
    time: float
    known: float = math.inf  # It, or a later one, had been reported by this.

    def __getitem__(self, name):
        return self.body.get(name)

    @property
    def root(self):
        return self["follows"] or self["txn"]

    @property
    def commands(self):
        """The ops that a commit gives at once, left out or not."""
        return [op for op in self["ops"] if op["op"] in ("put", "hold", "release") and not op.get("stage")] if self["outcome"] == "committed" else []

    def __str__(self):
        return f"{self['txn']} ({self['key'] or self['rule'] or self['follows']}, {self['reason'] or self['outcome']} at {self.time:.3f}) {self['ops']}"


class Wing:
    def __init__(self, history):
        self._kinds, self.lines = defaultdict(list), defaultdict(list)
        for index, entry in enumerate(history.all("wing")[0]["entries"]):
            self._kinds[entry["kind"]].append(entry)
            if entry["kind"] == "device":
                self.lines[entry["device"]].append({**entry, "index": index})
        if not self.all("stock") or self.all("stock")[0]["missed"]:
            raise Unjudged("the wing's whole history was not read")
        (self.stock,) = self.all("stock")
        self.requests = {entry["key"]: entry for entry in self.all("request")}
        self.answers = defaultdict(list)
        for answer in (answer for answer in self.all("answer") if answer["status"] == 200):
            self.answers[answer["key"]].append(answer)
        middle = (self.all("look")[0]["t"] + self.stock["t"]) / 2
        self.decisions = []
        for index, body in enumerate(self.stock["decisions"]):
            time = moment(body["decided"])
            time -= round((time - middle) / 3600) * 3600 if history.all("clock") else 0  # A wrong clock is off by whole hours.
            self.decisions.append(Decision(index, body, time))
        self.commits = [decision for decision in self.decisions if decision["outcome"] == "committed"]
        known = math.inf
        for commit in reversed(self.commits):
            commit.known = known = min([known, *(answer["t"] for answer in self.answers.get(commit["key"], ()))])
        self.by_name = {commit["txn"]: commit for commit in self.commits}
        self.follow_ups, self.commands = defaultdict(list), defaultdict(list)
        for decision in self.decisions:
            self.follow_ups[decision["follows"]].append(decision)
            for op in decision.commands:
                self.commands[op["bag"]].append((decision, op))

    def all(self, kind):
        return self._kinds[kind]

    def printed(self, device, event):
        return [line for line in self.lines[device] if line["event"] == event]

    @functools.cache
    def first_moves(self, device):
        """The line in which it first moved to each position."""
        return {line["tuple"][1]: line for line in reversed(self.printed(device, "act"))}

    def last_parts(self, commit):
        """The state of each device's part in the last answer to a request, or None for a firing or a key that was forgotten."""
        looks = [answer for answer in self.answers.get(commit["key"], ()) if answer["how"] == "last look"]
        return {part["device"]: part["state"] for part in looks[-1]["body"]["parts"]} if looks else None

    @functools.cached_property
    def looks(self):
        """Those at the status, but for any that a leader may have given after its successor had begun."""
        first_seen = {}
        for look in self.all("look"):
            first_seen.setdefault(look["term"], look["t"])
        return [
            look for look in self.all("look")
            if not any(term > look["term"] and t < look["t"] + DEPOSED_S for term, t in first_seen.items())
        ]

    def had_one_leader(self, start, end):
        before, after = ([look["term"] for look in self.all("look") if test(look)] for test in (lambda l: l["t"] < start, lambda l: l["sent"] > end))
        return bool(before and after) and max(before) == max(after[:3])

    def is_surely_out(self, device, start, end):
        """The order that kept the device out of service for all of this time, if any."""
        orders = (order for order in self.all("out of service") if order["device"] == device)
        return next((order for order in orders if order["answered"] + CLOCK_SLACK_S < start and end < order["lasts_until"] - CLOCK_SLACK_S), None)


@functools.lru_cache(maxsize=1)
def wing_of(history):
    return Wing(history)


def place(op):
    """What a newer command must name to replace it: the base value, or one owner's hold."""
    return op["bag"], None if op["op"] == "put" else (op["priority"], op["owner"])


def value(op):
    return op["tuple"][1] if op["op"] != "release" else None


def wing_answers_agree(history):
    """In the wing too, each key has one answer, the history has just the commits that were answered, and an event is taken once."""
    wing = wing_of(history)
    listed = Counter(commit["key"] for commit in wing.commits if commit["key"])
    for key in wing.requests.keys() | listed.keys():
        bodies = [answer["body"] for answer in wing.answers.get(key, ())]
        if len({(body["outcome"], body["txn"]) for body in bodies}) != 1 or bodies[0]["reason"] == "invalid":
            yield f"{wing.requests.get(key, key)} was answered with {bodies}"
        elif listed[key] != (bodies[0]["outcome"] == "committed") or listed[key] and wing.by_name.get(bodies[0]["txn"], {"ops": None})["ops"] != bodies[0]["ops"]:
            yield f"{key} was answered with {bodies[0]}, and the history has {listed[key]} commits of it: {wing.by_name.get(bodies[0]['txn'])}"
    taken = Counter((op["bag"], *op["tuple"]) for commit in wing.commits for op in commit["ops"] if op["op"] == "get")
    occurred = {(line["device"], *line["tuple"]) for line in wing.all("device") if line["event"] == "publish" and line["tuple"][0] in ("press", "trip", "clear")}
    for event in occurred | taken.keys():
        if taken[event] != (event in occurred):
            yield f"{event} {'occurred' if event in occurred else 'never occurred'}, and was taken {taken[event]} times"


def wing_is_exercised(history):
    """Each form has taken each of its courses. Otherwise the wing's other checks could pass on nothing."""
    return (f"nothing in the wing was {what}" for what, count in tally(history).items() if not count)


def tally(history):
    wing = wing_of(history)
    tests = {
        "proven": lambda each: each["follows"] and any(op["op"] == "rd" for op in each["ops"]),
        "given up for a way out": lambda each: each["way_out"] and each.commands,
        "left out": lambda each: any(op.get("left_out") for op in each.commands),
        "delivered late": lambda each: each["was_left_out"] and each.commands,
        "replaced while owed": lambda each: each["was_left_out"] and each["reason"] == "superseded",
        "started behind the interlock": lambda each: any(op["bag"].endswith("/pump") and value(op) > 0 for op in each.commands),
        "discarded as early": lambda each: each["reason"] == "discarded",
        "served as timely": lambda each: each["rule"] == "rearm" and each.commands,
    }
    return {what: sum(bool(test(each)) for each in wing.decisions) for what, test in tests.items()}
