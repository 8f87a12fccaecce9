"""A record, indexed. An *item* is (bag, name, value), and the workload never writes the same item twice."""

import functools
import math
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime, timezone

CLOCK_SLACK_S = 0.002
END_OF_HOLD = "(end of hold)"
HELD = ("held", "held long")
BRANCH_LAG_S = 30  # A commit reaches the bags of another building within the bound on locks.
TIMER_SLACK_S = 2  # For simulated hardware that runs late on a busy machine.


class Unjudged(Exception):
    """The run ended without the evidence for a promise, which then has neither held nor failed."""


def moment(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def _with_true_times(report):
    """A wrong clock is off by whole hours, and a report comes within half an hour of what it tells."""
    times = {name: moment(text) for name in ("begun", "decided") if (text := report["body"].get(name))}
    true = {name: t - round((t - report["t"]) / 3600) * 3600 for name, t in times.items()}
    return {**report, "body": {**report["body"], **{name: datetime.fromtimestamp(t, timezone.utc).isoformat() for name, t in true.items()}}}


@dataclass(eq=False, slots=True)
class Commit:
    name: str
    lines: list
    ops: list  # (op, item), in the order of the lines, up to `then`. The item of a `none` is (bag,).
    start: float  # Nothing had asked for it before this.
    decided: float  # As the coordinator tells it.
    known: float  # It had been reported by this.
    key: str = None
    rule: str = None
    follows: str = None
    priority: str = "normal"
    later: list = field(default_factory=list)  # (stage, op, item) for the lines after `then`.
    preempted: list = field(default_factory=list)  # (priority, owner) for each hold that it says its `safety` put has ended.
    unheard: list = None  # The devices that it names, if it says that it may be a repeat.
    resets: set = field(default_factory=set)  # The commits that a request names.

    def items(self, *verbs):
        return [item for op, item in self.ops if op in verbs]

    def __str__(self):
        return f"{self.name} ({self.key or self.rule or self.follows}, {self.start:.3f}..{self.known:.3f}) {self.ops}"


class History:
    def __init__(self, entries):
        self._kinds = defaultdict(list)
        for entry in entries:
            self._kinds[entry["kind"]].append(entry)
        for kind in ("answer", "outcome", "recalled") if self.all("clock") else ():
            self._kinds[kind] = list(map(_with_true_times, self.all(kind)))
        (self.site,) = self.all("site")
        self.end = max(entry["t"] for entry in entries)
        self.upgraded = min((entry["t"] for entry in self.all("upgrade")), default=-math.inf)  # Until then 0.1.0 ran.
        self.guarded = min((entry["t"] for entry in self.all("hold-guard")), default=math.inf)  # Cluster version 4.
        self.latching = min((entry["t"] for entry in self.all("latch-guard")), default=math.inf)  # Cluster version 6.
        self.is_upgraded = bool(self.all("upgrade") or self.all("cluster version"))
        self.initial = {tuple(item) for item in self.site["initial"]}
        self.requests = {entry["key"]: entry for entry in self.all("request")}
        self.guest_requests = {entry["key"]: entry for entry in self.all("guest") if "key" in entry}
        self.stimuli = {(entry["device"], *entry["tuple"]): entry for entry in self.all("stimulus")}
        self.final = {entry["bag"]: entry["tuples"] for entry in self.all("final")}
        self._listed = {entry["bag"]: (entry["sent"], entry["t"]) for entry in self.all("final")}
        self.device_lines = defaultdict(list)
        for line in self.all("device"):
            self.device_lines[line["device"]].append(line)

        answers = [entry for entry in self.all("answer") if entry["status"] == 200 and entry["how"] != "reuse"]
        self.reports = sorted(answers + self.all("outcome") + self.all("recalled"), key=lambda entry: entry["t"])
        self.reports_by_key = defaultdict(list)
        commits = {}
        for report in self.reports:
            body = report["body"]
            if body.get("key"):
                self.reports_by_key[body["key"]].append(report)
            if body["outcome"] == "committed" and body["txn"] not in commits:
                commits[body["txn"]] = self._commit(body, report["t"])
        self.commits, self.by_name = list(commits.values()), commits
        for commit in self.commits:
            if commit.follows in commits:
                commit.start = commits[commit.follows].start
        self.writers, self.takers = defaultdict(list), defaultdict(list)
        self.firings = {}  # By the reading or event that set them off.
        for commit in self.commits:
            if commit.rule and commit.ops:
                self.firings.setdefault(commit.ops[0][1], []).append(commit)
            for item in commit.items("put"):
                self.writers[item].append(commit)
            for item in commit.items("get"):
                self.takers[item].append(commit)

    def _commit(self, body, known):
        staged = [
            (op.get("stage", 0), "alarm" if op["bag"] == "alarms" else op["op"], (op["bag"], *op.get("tuple", ())))
            for op in body["ops"]
            if not op.get("preempts")
        ]
        ops = [(op, item) for stage, op, item in staged if not stage]
        decided = moment(body["decided"])
        key, rule = body.get("key"), body.get("rule")
        if key in self.requests:
            lines, start = self.requests[key]["lines"].split("\n"), self.requests[key]["t"]
        elif key in self.guest_requests:
            lines, start = self.guest_requests[key]["lines"].split("\n"), self.guest_requests[key]["sent"]
        elif rule == END_OF_HOLD:
            lines, start = ['release {} ("{}")'.format(*item) for _, item in ops], -math.inf
        else:
            cause = self.stimuli.get(ops[0][1]) if ops else None
            lines, start = self.site["rules"].get(rule, []), cause["sent"] if cause else -math.inf
        priority = self.requests.get(key, {}).get("priority", "normal")
        later = [op for op in staged if op[0]]
        ended = [(op["priority"], op["owner"]) for op in body["ops"] if op.get("preempts")]
        unheard = body.get("unheard", []) if body.get("may_be_repeat") else None
        names, lines = self.names_in(lines), [line for line in lines if not line.startswith("resets ")]
        return Commit(body["txn"], lines, ops, start, decided, known, key, rule, body.get("follows"), priority, later, ended, unheard, names)

    @staticmethod
    def names_in(lines):
        """The commits that a request's lines say that it resets."""
        return {name for line in lines if line.startswith("resets ") for name in line.removeprefix("resets ").split(", ")}

    def all(self, kind):
        return self._kinds[kind]

    def are_same_ops(self, ops, others):
        """Before 0.4.0 no coordinator showed the terms of a hold, so across an upgrade one side may lack them."""
        terms = ("priority", "owner", "for_ms")
        if self.is_upgraded and not all(any("priority" in op for op in side) for side in (ops, others)):
            ops, others = ([{name: value for name, value in op.items() if name not in terms} for op in side] for side in (ops, others))
        return ops == others

    def need_end_of_load(self):
        if not self.all("load ended"):
            raise Unjudged("the run was cut short, with work in flight")

    def need_listing(self):
        if not self.all("listed"):
            raise Unjudged("the run ended before every bag was listed")

    def is_listed(self, commit, bag):
        """Whether the last listing of the bag must show the commit, or must not. None if the two overlapped."""
        sent, answered = self._listed.get(bag, (math.inf, math.inf))
        may_lag = self.all("unsettled") and bag.partition("/")[0] != commit.name.partition(".")[0]
        if commit.decided > answered + CLOCK_SLACK_S:
            return False
        return True if commit.known < sent - (BRANCH_LAG_S if may_lag else 0) else None

    def priority_of(self, rule):
        return self.site["priorities"].get(rule.partition(":")[0], "normal")

    def role(self, item):
        """The role of the item's point, or None in a store bag."""
        device = self.site["devices"].get(item[0])
        return device and device["roles"].get(item[1])

    def device_items(self, device, *events):
        """(line, item) for the device's lines of these events, in its own order."""
        return [(line, (device, *line["tuple"])) for line in self.device_lines[device] if line["event"] in events]

    def blind_times(self, sensor):
        """When the sensor came back from a time in which it could not tell of its room. The start of the run is none."""
        lines = self.device_lines[sensor]
        return [line["t"] for line in lines if line["event"] in ("boot", "restore") and line["t"] > self._first_stimulus]

    @functools.cached_property
    def _first_stimulus(self):
        return min((entry["sent"] for entry in self.stimuli.values()), default=math.inf)

    @functools.cache
    def acts(self, device):
        """Its `act` lines, less those by which a restarted process puts an output back where it was.

        Those of a point that takes holds are left out too.
        """
        acts, position, has_just_booted = [], {}, set()
        for line in self.device_lines[device]:
            if line["event"] == "boot":
                has_just_booted = set(self.site["devices"][device]["roles"])
            elif line["event"] == "act" and self.role((device, line["tuple"][0])) not in HELD:
                point, item = line["tuple"][0], (device, *line["tuple"])
                is_unmoved = position[point] == item if point in position else item in self.initial
                if not (point in has_just_booted and is_unmoved):
                    acts.append((line, item))
                position[point] = item
                has_just_booted.discard(point)
        return acts

    @functools.cached_property
    def changes(self):
        """The lines in which devices logged each change, by (event, item)."""
        lines = {}
        for device in list(self.device_lines):
            for line, item in self.acts(device) + self.device_items(device, "add", "take"):
                lines.setdefault((line["event"], item), []).append(line)
        return lines

    def parts(self, commit):
        """(event, item) for each change that the commit asks of a device at once."""
        return [
            ("take" if op == "get" else "act" if role == "actuator" else "add", item)
            for op, item in commit.ops
            if op in ("get", "put") and (role := self.role(item)) not in (None, *HELD)
        ]

    def sample_lags(self):
        """How long after each reading was typed its `sample` was read, shortest first, but for stopped devices."""
        stops = [(outage["start"], outage["t"]) for outage in self.all("outage") if outage["cells"]]
        samples = (line for line in self.all("device") if line["event"] == "sample")
        spans = ((self.stimuli.get((line["device"], *line["tuple"]), {}).get("sent"), line["t"]) for line in samples)
        return sorted(t - sent for sent, t in spans if sent and not any(a <= t and sent <= b for a, b in stops))

    @functools.cache
    def _outages(self, cell):
        """The times without the conditions of the time bounds: for a cell's devices, or for clients if it is None."""
        return sorted(
            (outage["start"], outage["t"])
            for outage in self.all("outage")
            if outage["of"] == "coordinators" or cell is not None and (outage["cells"] is None or cell in outage["cells"])
        )

    def timer_ends(self, device, end):
        """The latest end of a device's own timer. It needs no message, so only a stop of the device can delay it."""
        cell = self.site["devices"][device]["cell"]
        for outage in self.all("outage"):
            if cell in (outage["cells"] or ()) and outage["start"] <= end + TIMER_SLACK_S:
                end = max(end, outage["t"])
        return end + TIMER_SLACK_S

    def due(self, start, bound_s, device=None):
        """When a bound runs out. It starts afresh after each outage that it meets."""
        due = start + bound_s
        for begins, ends in self._outages(device and self.site["devices"][device]["cell"]):
            if begins <= due and ends >= start:
                due = max(due, ends + bound_s)
        return due
