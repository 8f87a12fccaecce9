"""Drills on the life of an alarm, and on a commit that a stalled log makes stale."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from drive.node import wait_until

from .desk import PATIENCE_S
from .holds import PUMP
from .plant import BOUND_S, STILL_S

LOOK_EVERY_S = 0.1
STALL_S = 3
STALLS = 3
READERS = 16
REST_S = 0.3  # At most. Without it every reader would be waiting already when a stall begins.


def alarm_life(desk):
    """A rule's alarm is acknowledged before or after its match ends, while every coordinator is asked for it."""
    mark = desk.record.stamp()
    steps = [("acknowledge", None), ("end", f'get x/desk ("leak", {mark})')]
    desk.random.shuffle(steps)
    with _watched(desk, "x", f"leak {mark}") as life:
        desk.commit(f'put x/desk ("leak", {mark})')
        alarm = _await_alarm(desk, "x", f"leak {mark}")
        for name, line in steps:
            time.sleep(STILL_S)
            with _timed(life, name):
                desk.commit(line) if line else _acknowledge(desk, "x", alarm)
        _await_its_close(desk, "x", f"leak {mark}")


def condition_life(desk):
    """A dead device's alarm is acknowledged, and its building changes leader twice before the device returns."""
    pump, words = desk.annex.apart[PUMP], f"silent {PUMP}"
    with _watched(desk, "y", words) as life:
        desk.annex.kill(pump)
        try:
            desk.send(desk.request(f'rd {PUMP} ("position", _)', deadline_ms=20_000))
            alarm = _await_alarm(desk, "y", words)
            desk.fail_over("y")
            with _timed(life, "acknowledge"):
                _acknowledge(desk, "y", alarm)
            desk.fail_over("y")
            time.sleep(STILL_S)
        finally:
            with _timed(life, "end"):
                desk.cluster.start([pump])
                desk.commit(f'rd {PUMP} ("position", _)')
        _await_its_close(desk, "y", words)


def each_name(desk):
    """Three leaks begin while the earlier ones stand, the last under a new leader. They then end from the first on."""
    marks = [desk.record.stamp() for _ in range(3)]

    def active():
        return [[alarm["active"] for alarm in _named(desk.building()["alarms"], f"leak {mark}")] for mark in marks]

    for n, mark in enumerate(marks, 1):
        desk.commit(f'put x/desk ("leak", {mark})')
        desk.expect_within(BOUND_S, "each-name-has-an-alarm", f"the alarms of {n} leaks", active, [[True]] * n + [[]] * (3 - n))
        if n == 2:
            desk.fail_over()
    for n, mark in enumerate(marks, 1):
        desk.commit(f'get x/desk ("leak", {mark})')
        desk.expect_within(BOUND_S, "each-name-has-an-alarm", f"the alarms once {n} have ended", active, [[False]] * n + [[True]] * (3 - n))
    counts = [alarm["count"] for mark in marks for alarm in _named(desk.building()["alarms"], f"leak {mark}")]
    desk.expect("each-name-has-an-alarm", "how often each was raised", counts, [1, 1, 1])


def restored_alarm(desk):
    """An alarm is acknowledged before a backup, and closes after it."""
    mark = desk.record.stamp()
    desk.commit(f'put x/desk ("leak", {mark})')
    _acknowledge(desk, "x", _await_alarm(desk, "x", f"leak {mark}"))
    backup = desk.must("GET", "/v1/backup")
    desk.commit(f'get x/desk ("leak", {mark})')
    _await_its_close(desk, "x", f"leak {mark}")
    desk.must("PUT", "/v1/backup", backup)
    for building in desk.cluster.buildings():
        desk.resume(building)

    def marks():
        return [alarm["acknowledged"] for alarm in _named(desk.building()["alarms"], f"leak {mark}")]

    desk.expect_within(BOUND_S, "restore-forgets-acknowledgements", "whether the alarm is acknowledged", marks, [False])
    desk.commit(f'get x/desk ("leak", {mark})')


def _named(alarms, words):
    return [alarm for alarm in alarms if words in (alarm["text"], f"{alarm['kind']} {alarm['subject']}")]


def _await_alarm(desk, building, words):
    found = []
    wait_until(f"the alarm `{words}`", lambda: found.extend(_named(desk.building(building)["alarms"], words)) or found, PATIENCE_S)
    return found[0]


def _await_its_close(desk, building, words):
    desk.expect_within(BOUND_S, "lasting-alarm-stays", f"`{words}` in the end", lambda: _named(desk.building(building)["alarms"], words), [])
    time.sleep(1)


def _acknowledge(desk, building, alarm):
    """A try whose answer was lost may have closed it already, so the judge goes by what is shown afterwards."""
    desk.ask("POST", "/v1/alarms/acknowledge", {"building": building, "id": alarm["id"]})


@contextlib.contextmanager
def _timed(life, step):
    sent = time.time()
    yield
    life[step] = [sent, time.time()]


@contextlib.contextmanager
def _watched(desk, building, words):
    """Each coordinator has a watcher of its own, so that one which is cut off or paused is asked too."""
    life, looks, is_over = {}, [], False

    def watch(node):
        with desk.cluster.api(BOUND_S) as api:
            while not is_over:
                sent = time.time()
                _, status = api.call(node, "GET", "/v1/status")
                for row in (row for row in status.get("buildings", []) if row["name"] == building and row["leader"]):
                    shown = [[alarm["id"], alarm["acknowledged"]] for alarm in _named(row["alarms"], words)]
                    looks.append({"coordinator": node + 1, "sent": sent, "t": time.time(), "shown": shown})
                time.sleep(LOOK_EVERY_S)

    with ThreadPoolExecutor(len(desk.cluster.coordinators)) as pool:
        watchers = [pool.submit(watch, node) for node in range(len(desk.cluster.coordinators))]
        try:
            yield life
        finally:
            is_over = True
        for watcher in watchers:
            watcher.result()
    desk.record.note("alarm life", alarm=words, looks=looks, **life)


def stalled_log(desk):
    """All but the leader stop for a while, under clients that keep reading a sensor."""
    answers, stalls, is_over = [], [], False

    def read(priority):
        with desk.cluster.api(BOUND_S) as api:
            while not is_over:
                answers.append((priority, desk.send(desk.request('rd x/lab/gauge ("pascal", _)', priority=priority), api)))
                time.sleep(desk.random.uniform(0, REST_S))

    with ThreadPoolExecutor(READERS) as pool:
        readers = [pool.submit(read, priority) for priority in itertools.islice(itertools.cycle(("safety", "normal")), READERS)]
        try:
            for _ in range(STALLS):
                desk.cluster.wait_until_rejoined(desk.cluster.coordinators)
                time.sleep(STILL_S)
                stalls.append(desk.faults.stall_log(desk.leader(), STALL_S))
            time.sleep(STILL_S)
        finally:
            is_over = True
        for reader in readers:
            reader.result()
    commits = [
        {"priority": priority, **{name: again.get(name) for name in ("txn", "key", "decided", "vote_age_ms")}}
        for priority, answer in answers
        if answer["end"] == "committed" and (again := desk.again(answer))
    ]
    actions = desk.must("GET", "/v1/actions?building=x&name=stale-vote&limit=10000")["actions"]
    desk.record.note("stall", stalls=stalls, commits=commits, actions=[action["subject"] for action in actions], alarms=desk.alarms("stale-vote"))


UNDER_FIRE = (alarm_life,)
DRILLS = (condition_life, each_name, stalled_log)
LAST_DRILLS = (restored_alarm,)
