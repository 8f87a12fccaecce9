"""Replays each priority array. Every commit on such a device also puts a mark, whose `act` places it among the lines."""

import re
from collections import Counter

from .history import CLOCK_SLACK_S
from .lines import LINE
from .reports import open_alarms

PRIORITIES = ("base", "comfort", "normal", "manual", "safety")
BASE = ("base", None)
OWNER = re.compile(r"\bclient(?::\w+)?")
AT_MOST = re.compile(r"<= (\d+)\)")
VERSION_SPREADS_S = 5  # From the catalog to every shard's leader.
ENDED_WITHIN_S = 12  # The shard's own transaction, and the bound on its part.
WRITTEN_DOWN_EVERY = 1 / 20  # Of a hold's time. A power cut takes what the device has counted since.


def highest_hold_wins(history):
    """An output stands at the newest of its highest holds, or else at its base. A hold ends by its owner, on time or by a `safety` put.

    No commit has a masked command beside its mark, unless that line says `under holds`. The answer then names the holder.
    A `rd` tells the base value, and is not met while a hold keeps the output at one that does not fit, unless it says `under holds` too.
    """
    for device, about in history.site["devices"].items():
        for point, role in about["roles"].items():
            if role == "held":
                yield from _Replay(history, device, point).violations()


def ended_holds_are_told(history):
    """The alarm `hold-ended` counts each hold that a `safety` put has ended, and no other."""
    if not history.all("alarms"):
        return
    ended = Counter((commit.ops[0][1][0], owner) for commit in history.commits for _, owner in commit.preempted)
    told = Counter()
    for alarm in (alarm for alarm in open_alarms(history) if alarm["kind"] == "hold-ended"):
        told[alarm["subject"], next(iter(OWNER.findall(alarm["text"])), None)] += alarm["count"]
    for device, owner in (ended - told) + (told - ended):
        yield f"{ended[device, owner]} holds of {owner} on {device} were ended, and alarms tell of {told[device, owner]}"


def long_hold_lasts(history):
    """A hold of over a minute outlasts power cuts, and still ends on time."""
    for commit in history.commits:
        for item in (item for item in commit.items("hold") if history.role(item) == "held long"):
            ends = commit.decided + int(LINE.fullmatch(commit.lines[0])[5]) / 1000
            due = history.due(ends + _uncounted_s(history, item[0], commit.decided, ends), ENDED_WITHIN_S, item[0])
            acts = history.device_items(item[0], "act")
            first = next((n for n, (_, acted) in enumerate(acts) if acted == item), len(acts))
            ended = next((line["t"] for line, acted in acts[first:] if acted != item), None)
            if first == len(acts) or ended and ended < ends - CLOCK_SLACK_S or (ended or _last_line(history)) > due:
                yield f"{commit} was to last until {ends:.3f}; the output moved at {[(line['t'], to[2]) for line, to in acts]}"


def _uncounted_s(history, device, start, end):
    """The device and its shard each count a hold while they run, so it is as late as the one that has missed less."""
    cell = history.site["devices"][device]["cell"]
    boots = [line["t"] for line in history.device_lines[device] if line["event"] == "boot"]
    by_shard = by_device = 0
    for outage in history.all("outage"):
        if outage["start"] < end and outage["t"] > start:
            off_s = outage["t"] - max(outage["start"], start)
            if outage["of"] == "coordinators":
                by_shard += off_s
            elif cell in (outage["cells"] or ()) and any(outage["start"] <= t <= outage["t"] for t in boots):
                by_device += off_s + (end - start) * WRITTEN_DOWN_EVERY
    return min(by_shard, by_device)


def _last_line(history):
    return history.all("device")[-1]["t"]


class _Replay:
    """A place is (priority, owner). The array keeps its places in the order in which they were filled."""

    def __init__(self, history, device, point):
        self._history, self._device, self._point = history, device, point
        self._array = {BASE: 0}
        self._timers = {}  # By place: the earliest and the latest end.
        self._timed = set()  # The value of each timed hold so far.
        self._output = 0

    def violations(self):
        marks = {id(line): item for line, item in self._history.acts(self._device)}
        may_show = {0}  # What has been on top since the output was last known to be right.
        for line in self._history.device_lines[self._device]:
            yield from self._overdue(line["since"])
            if id(line) in marks:
                for commit in self._history.writers.get(marks[id(line)], ()):
                    yield from self._read_past_a_hold(commit)
                    self._apply(commit, line["t"])
                    yield from self._half_applied(commit)
            elif line["event"] == "lapse":
                yield from self._lapse(line)
            elif line["event"] == "boot":
                for place in list(self._timers):
                    self._empty(place)
            elif line["event"] == "act" and line["tuple"][0] == self._point:
                self._output = line["tuple"][1]
                if self._output not in may_show:
                    yield self._wrong(line["t"])
            elif line["event"] == "unlock":
                may_show = set()
                if self._output != self._top():
                    yield self._wrong(line["t"])
            may_show.add(self._top())
        yield from self._overdue(self._history.end)
        if self._output != self._top():
            yield self._wrong(self._history.end)
        if self._history.all("listed") and [self._point, self._array[BASE]] not in self._history.final.get(self._device, ()):
            yield f"{self._device} reads {self._history.final.get(self._device)}, not its base value in {self._array}"
        yield from self._misreported()

    def _misreported(self):
        held = {(*place, value) for place, value in self._array.items() if place != BASE}
        for shown in (entry for entry in self._history.all("shown") if entry["device"] == self._device):
            listed = {(hold["priority"], hold["owner"], hold["value"]) for hold in shown["holds"]}
            if listed != held or [self._point, self._top()] not in shown["outputs"]:
                yield f"{self._device} has {self._array}, and is listed with {shown['outputs']} and {listed}"

    def _read_past_a_hold(self, commit):
        for line in commit.lines:
            if line.startswith(f'rd {self._device} ("{self._point}", ') and (most := AT_MOST.search(line)):
                (told,) = (item[2] for item in commit.items("rd") if item[:2] == (self._device, self._point))
                if told != self._array[BASE] or self._top() > int(most[1]) and not line.endswith(" under holds"):
                    yield f"{commit} met `{line}` with {self._array}"

    def _apply(self, commit, applied):
        for op, item in commit.ops:
            if item[:2] != (self._device, self._point) or op == "rd":
                continue
            if op == "put":
                self._array[BASE] = item[2]
                continue
            ms, owner = next(LINE.fullmatch(line).group(5, 6) for line in commit.lines if line.startswith(op))
            place = commit.priority, (owner or "client") if commit.decided > self._history.upgraded else None
            self._empty(place)
            if op == "release":
                self._empty((commit.priority, None))  # A hold from 0.1.0 has no owner, so any release ends it.
            else:
                self._array[place] = item[2]
                if ms:
                    lasts_s = int(ms) / 1000
                    self._timed.add(item[2])
                    self._timers[place] = commit.decided + lasts_s, self._history.timer_ends(self._device, applied + lasts_s)

    def _half_applied(self, commit):
        """Also ends the holds that the commit says it has."""
        is_guarded = commit.start > self._history.guarded + VERSION_SPREADS_S
        commands = [(op, item) for op, item in commit.ops if item[:2] == (self._device, self._point) and op in ("put", "hold")]
        may_preempt = commit.priority == "safety" and any(op == "put" for op, _ in commands)
        for place in commit.preempted:
            if not may_preempt or place[0] == "safety":
                yield f"{commit} ended the hold {place}, which was below no `safety` put"
            self._empty(place)
        if is_guarded and may_preempt and any(place[0] not in ("base", "safety") for place in self._array):
            yield f"{commit} left lesser holds on {self._device}: {self._array}"
        if is_guarded and not any(line.endswith(" under holds") for line in commit.lines):
            yield from (f"{commit} was masked by {self._array}" for _, item in commands if item[2] != self._top())
        if is_guarded and commands:
            yield from self._untold(commit, *commands[0])

    def _untold(self, commit, verb, item):
        """A timed hold counts for a while after the device has ended it, so only one with no time must still stand."""
        ops = self._history.reports_by_key[commit.key][0]["body"]["ops"]
        holder = next(op for op in ops if (op["op"], op["bag"], *op["tuple"]) == (verb, *item)).get("held_by")
        if not holder:
            if item[2] != self._top():
                yield f"{commit} was masked by {self._array}, and its answer does not say so"
        elif self._array.get((holder["priority"], holder["owner"])) != holder["value"] and holder["value"] not in self._timed:
            yield f"{commit} was told of the hold {holder}, and the device had {self._array}"

    def _lapse(self, line):
        for place, value in list(self._array.items()):
            if value == line["tuple"][1]:
                if place not in self._timers or line["t"] < self._timers[place][0] - CLOCK_SLACK_S:
                    yield f"{self._device} ended its hold of {value} early, at {line['t']:.3f}"
                if place != BASE:
                    self._empty(place)

    def _overdue(self, now):
        for place, (_, latest) in list(self._timers.items()):
            if now > latest:
                yield f"{self._device} still had its timed hold of {self._array[place]} at {now:.3f}"
                del self._timers[place]

    def _empty(self, place):
        self._array.pop(place, None)
        self._timers.pop(place, None)

    def _top(self):
        return self._array[max(reversed(self._array), key=lambda place: PRIORITIES.index(place[0]))]

    def _wrong(self, t):
        return f"{self._device} stood at {self._output} at {t:.3f}, with {self._array}"
