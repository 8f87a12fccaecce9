"""Follows the record, to tell when a run has nothing more to wait for. It judges nothing."""

from collections import Counter, defaultdict


class Backlog:
    def __init__(self, entries):
        self._entries, self._seen = entries, 0
        self._locks = Counter()
        self._events, self._readings, self._fired = defaultdict(set), {}, set()

    @property
    def firings(self):
        return len(self._fired)

    def has_moved(self):
        """Whether anything was recorded since the last call."""
        fresh = self._entries[self._seen :]
        self._seen += len(fresh)
        for entry in fresh:
            if entry["kind"] == "device":
                self._follow(entry["device"], entry["event"], entry["tuple"])
            elif entry["kind"] in ("outcome", "recalled") and entry["body"].get("rule") and entry["body"]["ops"]:
                self._fired.add(entry["body"]["ops"][0]["tuple"][-1])
        return bool(fresh)

    def _follow(self, device, event, pair):
        if event in ("lock", "offer"):
            self._locks[device] += 1
        elif event in ("unlock", "boot"):
            self._locks[device] = max(0, self._locks[device] - 1) if event == "unlock" else 0
        elif event == "publish" and pair[0] == "ppm":
            self._readings[device] = pair[1]
        elif event == "expire":
            self._events[device].discard(pair[1])
        elif event == "publish":
            self._events[device].add(pair[1])

    def has_no_lock(self):
        self.has_moved()
        return not +self._locks

    def unfinished(self):
        """Locked devices, and the values of matches that have yet to fire."""
        events = [value for own in self._events.values() for value in sorted(own - self._fired)]
        readings = {value for value in self._readings.values() if value > 1000} - self._fired
        return [*+self._locks, *events, *readings]
