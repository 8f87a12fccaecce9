"""Drills on matches that a rule missed, or that nobody can count."""

import time

from .plant import BOUND_S

FIRST, SECOND = "x/ward/det-1", "x/ward/det-2"
RULES = ("smoke", "note-smoke")  # The first is `safety`.


def _record(desk, rule):
    """The rule's commits and `missed` attempts, oldest first, each with the doubt that it states."""
    decisions = desk.must("GET", f"/v1/history?building=x&name={rule}&limit=1000")["decisions"]
    return [
        [body["reason"] or body["outcome"], *(doubt for doubt in ("may_be_repeat", "may_have_missed") if body.get(doubt)), *body.get("unheard", ())]
        for body in reversed(decisions)
        if body.get("rule") == rule and body["reason"] in (None, "missed")
    ]


def dead_detector(desk):
    """A detector dies showing smoke, and then another sees some. Whether that is a second fire cannot be known."""
    annex = desk.annex
    for detector in (FIRST, SECOND):
        annex.sense(detector, "smoke", 0)
        desk.commit(f'rd {detector} ("smoke", 0)')
    time.sleep(BOUND_S / 2)  # Records about earlier drills' matches may take a wake period and 10 s.
    earlier = {rule: len(_record(desk, rule)) for rule in RULES}

    def news():
        return [_record(desk, rule)[earlier[rule] :] for rule in RULES]

    annex.sense(FIRST, "smoke", 1)
    desk.expect_within(BOUND_S, "doubt-is-told", "the records of a plain match", news, [[["committed"]]] * 2)
    annex.kill(annex.apart[FIRST])
    try:
        annex.sense(SECOND, "smoke", 1)
        in_doubt = [[["committed"], ["committed", "may_be_repeat", FIRST]], [["committed"], ["missed", "may_have_missed", FIRST]]]
        desk.expect_within(BOUND_S, "doubt-is-told", "the records behind a dead detector", news, in_doubt)
        desk.fail_over()
        time.sleep(BOUND_S / 2)
        desk.expect("doubt-is-told", "the same after a failover", news(), in_doubt)
    finally:
        desk.cluster.start([annex.apart[FIRST]])
        for detector in (FIRST, SECOND):
            annex.sense(detector, "smoke", 0)


def missed_alarm_line(desk):
    """The match of a `normal` rule with an `alarm` line comes and goes while the rule is disabled."""
    mark = desk.record.stamp()
    desk.must("POST", "/v1/rules/disable", {"rule": "leak", "for_ms": 600_000})
    desk.commit(f'put x/desk ("leak", {mark})')
    desk.fail_over()
    desk.commit(f'get x/desk ("leak", {mark})')
    desk.must("POST", "/v1/rules/disable", {"rule": "leak"})
    desk.expect_within(BOUND_S, "missed-alarm-is-raised", "whether there is a `missed` alarm", lambda: "leak" in desk.alarms("missed"), True)
    desk.expect("missed-alarm-is-raised", "the rule's last record", _record(desk, "leak")[-1:], [["missed"]])


DRILLS = (dead_detector, missed_alarm_line)
