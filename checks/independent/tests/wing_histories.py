"""Builds small records of the wing by hand. A test tells a legal story, and may then spoil one thing."""

import unittest
from datetime import datetime, timezone

from judge import wing
from judge.history import History
from judge.promises import OF_THE_WING

from .histories import Story


def op(verb, bag, *pair, **more):
    return {"op": verb, "bag": bag, **({"tuple": list(pair)} if pair else {}), **more}


class WingCase(unittest.TestCase):
    def setUp(self):
        self.entries, self.decisions, self.devices, self.marks, self.last_alarms = [], [], {}, [], []
        self.look(0)

    def note(self, kind, t, **fields):
        self.entries.append({"kind": kind, "t": t, **fields})
        return self.entries[-1]

    def look(self, t, *alarms, term=1):
        return self.note("look", t, sent=t - 0.01, term=term, alarms=list(alarms))

    def line(self, t, device, event, *pair):
        self.devices.setdefault(device, {"tuples": [["position", 0]], "holds": []})
        return self.note("device", t, since=t - 0.01, device=device, event=event, tuple=list(pair) or None)

    def move(self, t, device, position):
        return self.line(t, device, "act", "position", position)

    def sense(self, t, device, *pair):
        return [self.line(t, device, event, *pair) for event in ("sample", "publish")]

    def decide(self, t, *ops, reason=None, **fields):
        when = datetime.fromtimestamp(t, timezone.utc).isoformat()
        self.decisions.append({
            "txn": f"w.1.{len(self.decisions)}", "outcome": "aborted" if reason else "committed", "reason": reason, "bag": None,
            "begun": when, "decided": when, "ops": list(ops), **fields,
        })
        return self.decisions[-1]

    def ask(self, t, *ops, lines="… if able", parts=None, **fields):
        """A client's decision. `parts` are those of its last answer."""
        body = self.decide(t, *ops, key=f"k{len(self.decisions)}", **fields)
        self.note("request", t - 0.1, key=body["key"], lines=lines, shape="dampers")
        self.note("answer", t + 0.01, key=body["key"], how="post", status=200, body=dict(body))
        if parts:
            told = [{"device": device, "state": state} for device, state in parts.items()]
            self.note("answer", 90, key=body["key"], how="last look", status=200, body={**body, "parts": told})
        return body

    def history(self):
        last = [
            {"kind": "read", "t": 98, "tuples": self.marks},
            {"kind": "look", "t": 99, "sent": 99, "term": max(entry.get("term", 1) for entry in self.entries), "alarms": self.last_alarms},
            {"kind": "stock", "t": 100, "decisions": sorted(self.decisions, key=lambda body: body["decided"]), "missed": 0, "devices": self.devices},
        ]
        return History([Story().site, {"kind": "wing", "t": 100, "entries": sorted(self.entries, key=lambda entry: entry["t"]) + last}])

    def breaks(self, *promises):
        """No story here is long enough to exercise every form, so that check has tests of its own."""
        history = self.history()
        found = {each.__name__.replace("_", "-"): list(each(history)) for each in OF_THE_WING if each is not wing.wing_is_exercised}
        self.assertEqual(set(promises), {name for name, violations in found.items() if violations}, found)
