"""Builds small records by hand. `Story()` keeps every promise; a test then adds or spoils one thing."""

import unittest
from datetime import datetime, timezone

from judge.history import History, Unjudged
from judge.promises import judge

FAN, VENT, BUTTON, CO2, PUMP = "a/fan", "a/vent", "a/button", "a/co2", "a/pump"
ROLES = {FAN: {"position": "actuator"}, VENT: {"position": "actuator"}, BUTTON: {"press": "event"}, CO2: {"ppm": "sensor"}}
INITIAL = [["a/census", "count", 0], ["a/pool", "token", 100], [FAN, "position", 0], [VENT, "position", 0]]


class Case(unittest.TestCase):
    def setUp(self):
        self.story = Story()

    def breaks(self, *promises):
        self.assertEqual(set(promises), self.story.broken())


class Story:
    def __init__(self):
        self.entries = []
        self.final = {"a/census": [["count", 1]], "a/pool": [["token", 100]], FAN: [["position", 7]]}
        devices = {name: {"cell": 0, "wake_s": 2, "roles": roles, "max": {"position": 99}} for name, roles in ROLES.items()}
        rules = {"press": [f'get {BUTTON} ("press", ?id)'], "air": [f'rd {CO2} ("ppm", ?p > 1000)']}
        self.site = self.note(
            "site", 0, initial=list(INITIAL), devices=devices, rules=rules, token_unit=100, every_s={}, for_s={},
            taken_within_s={}, priorities={}, senders=[], resets={},
        )
        self.commit("count", 1, 2, ("get", "a/census", "count", 0), ("put", "a/census", "count", 1), shape="count")
        self.device(3.1, FAN, "lock")
        self.commit("fan", 3, 4, ("put", FAN, "position", 7))
        self.act = self.device(5, FAN, "act", "position", 7)
        self.unlock = self.device(5, FAN, "unlock")
        self.sense(6, BUTTON, "press", 1)
        self.fire("press", "first press", 7, ("get", BUTTON, "press", 1))
        self.device(8, BUTTON, "take", "press", 1)
        self.note("load ended", 190)
        self.note("listed", 200)
        self.note("stock taken", 200)

    def note(self, kind, t, **fields):
        self.entries.append({"kind": kind, "t": t, **fields})
        return self.entries[-1]

    def device(self, t, device, event, *pair):
        return self.note("device", t, since=t - 0.01, device=device, event=event, tuple=list(pair) or None)

    def sense(self, t, device, *pair):
        self.note("stimulus", t, sent=t, device=device, tuple=list(pair))
        self.device(t, device, "publish", *pair)

    def request(self, key, t, lines, shape="hurried", priority="normal"):
        self.note("request", t, key=key, lines="\n".join(lines), deadline_ms=1000, shape=shape, priority=priority)

    def answer(self, key, t, body, how="post", status=200):
        return self.note("answer", t, key=key, how=how, sent=t, status=status, body=body)

    def body_of(self, key):
        return dict(next(e["body"] for e in self.entries if e["kind"] == "answer" and e["key"] == key))

    def commit(self, key, sent, answered, *ops, lines=None, shape="hurried", priority="normal"):
        """`ops` may have "then" among them."""
        lines = lines or [op if op == "then" else '{} {} ("{}", {})'.format(*op) for op in ops]
        self.request(key, sent, lines, shape, priority)
        parts = [{"device": op[1], "state": "pending"} for op in ops if op[1] in self.site["devices"]]
        body = {**_committed(key, answered, ops), "key": key, "parts": parts}
        self.answer(key, answered, body)
        self.note("outcome", answered, body=body)

    def abort(self, key, t, *lines, reason="nok", shape="hurried", priority="normal", bag=None):
        self.request(key, t, lines, shape, priority)
        body = {**_committed(key, t, ()), "outcome": "aborted", "reason": reason, "bag": bag, "key": key, "parts": []}
        self.answer(key, t + 1, body)

    def fire(self, rule, txn, t, *ops, **doubt):
        self.note("outcome", t, body={**_committed(txn, t, ops), "rule": rule, **doubt})

    def fail(self, rule, t, reason, **doubt):
        body = {**_committed(f"{rule} {t}", t, ()), "rule": rule, "outcome": "aborted", "reason": reason}
        self.note("outcome", t, body={**body, **doubt})

    def follow(self, follows, txn, t, *ops, **changes):
        return self.note("outcome", t, body={**_committed(txn, t, ops), "follows": follows, **changes})

    def broken(self):
        """The names of the promises that the story breaks."""
        return {name for name, verdict in self.verdicts().items() if verdict and not isinstance(verdict, Unjudged)}

    def unjudged(self):
        return {name for name, verdict in self.verdicts().items() if isinstance(verdict, Unjudged)}

    def forget(self, *kinds):
        self.entries = [entry for entry in self.entries if entry["kind"] not in kinds]

    def verdicts(self):
        final = [{"kind": "final", "sent": 199, "t": 200, "bag": bag, "tuples": tuples} for bag, tuples in self.final.items()]
        entries = sorted(self.entries + final, key=lambda entry: entry["t"])
        return judge(History(entries))


def _committed(txn, t, ops):
    return {
        "outcome": "committed", "txn": txn, "reason": None, "bag": None,
        **dict.fromkeys(("begun", "decided"), datetime.fromtimestamp(t, timezone.utc).isoformat()),
        "ops": [
            {"op": op[0], "bag": op[1], "stage": ops[:n].count("then"), **({} if op[0] == "none" else {"tuple": list(op[2:])})}
            for n, op in enumerate(ops)
            if op != "then"
        ],
    }
