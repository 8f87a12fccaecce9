"""Replays each priority array. Every commit on such a device also puts a mark, whose `act` places it among the lines."""

from .history import CLOCK_SLACK_S
from .lines import LINE

PLACES = ("safety", "manual", "normal", "comfort", "base")


def highest_hold_wins(history):
    """An output stands at its highest hold, or else at its base value, and a timed hold ends on time."""
    for device, about in history.site["devices"].items():
        for point, role in about["roles"].items():
            if role == "held":
                yield from _Replay(history, device, point).violations()


class _Replay:
    def __init__(self, history, device, point):
        self._history, self._device, self._point = history, device, point
        self._array = {"base": 0}
        self._timers = {}  # By place: the earliest and the latest end.
        self._output = 0

    def violations(self):
        marks = {id(line): item for line, item in self._history.acts(self._device)}
        may_show = {0}  # What has been on top since the output was last known to be right.
        for line in self._history.device_lines[self._device]:
            yield from self._overdue(line["since"])
            if id(line) in marks:
                for commit in self._history.writers.get(marks[id(line)], ()):
                    self._apply(commit, line["t"])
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
        if [self._point, self._array["base"]] not in self._history.final.get(self._device, ()):
            yield f"{self._device} reads {self._history.final.get(self._device)}, not its base value in {self._array}"

    def _apply(self, commit, applied):
        for op, item in commit.ops:
            if item[:2] != (self._device, self._point) or op == "rd":
                continue
            place = "base" if op == "put" else commit.priority
            self._empty(place)
            if op != "release":
                self._array[place] = item[2]
            for line in commit.lines:
                if op == "hold" and line.startswith("hold ") and (ms := LINE.fullmatch(line)[5]):
                    lasts_s = int(ms) / 1000
                    self._timers[place] = commit.decided + lasts_s, self._history.timer_ends(self._device, applied + lasts_s)

    def _lapse(self, line):
        for place, value in list(self._array.items()):
            if value == line["tuple"][1]:
                if place not in self._timers or line["t"] < self._timers[place][0] - CLOCK_SLACK_S:
                    yield f"{self._device} ended its hold of {value} early, at {line['t']:.3f}"
                if place != "base":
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
        return next(self._array[place] for place in PLACES if place in self._array)

    def _wrong(self, t):
        return f"{self._device} stood at {self._output} at {t:.3f}, with {self._array}"
