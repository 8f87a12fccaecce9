"""Looks for a cycle in what must come before what. With none, the commits fit one order that agrees with real time."""

import bisect
import graphlib
import itertools
from collections import defaultdict

from .lines import absences


def serial_order(history):
    """Clients' commits and rules' firings fit one serial order, which agrees with real time."""
    reasons = {}
    sorter = graphlib.TopologicalSorter()
    for before, after, why in (edge for find in (_tuples, _events, _actuators, _nones, _times) for edge in find(history)):
        if before is not after:
            reasons.setdefault((before, after), why)
            sorter.add(after, before)
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        cycle = _shorten(error.args[1], reasons)
        steps = [f"{a}\n  precedes the next: {reasons[a, b]}" for a, b in itertools.pairwise(cycle) if type(a) is not int]
        yield "no order fits this ring:\n" + "\n".join(steps)


def _tuples(history):
    for commit in history.commits:
        if commit.follows in history.by_name:
            yield history.by_name[commit.follows], commit, "the next carries out a later stage of it"
        for item in commit.items("rd", "get"):
            for writer in history.writers.get(item, ()):
                yield writer, commit, f"it put {item}"
        for item in commit.items("rd"):
            for taker in history.takers.get(item, ()):
                yield commit, taker, f"it read {item} before that was taken"


def _events(history):
    """Firings that overlap must still count, and act, in the order in which their events happened."""
    latest = {}
    for item in history.stimuli:
        for taker in history.takers.get(item, ()):
            if item[:2] in latest:
                yield latest[item[:2]], taker, f"it took an event that happened before {item}"
            latest[item[:2]] = taker


def _actuators(history):
    readers = defaultdict(list)
    for commit in history.commits:
        for item in commit.items("rd"):
            readers[item].append(commit)
    latest = {item[:2]: item for item in history.initial}
    for device in list(history.device_lines):
        for _, item in history.acts(device):
            old, latest[item[:2]] = latest.get(item[:2]), item
            for writer in history.writers.get(item, ()):
                for earlier in history.writers.get(old, []) + readers[old]:
                    yield earlier, writer, f"the device replaced {old} with {item}"


def _nones(history):
    """A `none` comes before each such tuple's put, or after its get. Real time often rules one of these out."""
    lives = defaultdict(list)
    for item, writers in history.writers.items():
        lives[item[:2]].append((item, writers[0], next(iter(history.takers.get(item, ())), None)))
    for commit in history.commits:
        for absence in absences(commit.lines):
            for item, writer, taker in lives[absence]:
                if taker is None or commit.known < taker.start:
                    if writer.start <= commit.known:  # Otherwise real time already says so.
                        yield commit, writer, f"it saw no {item}, which was not taken until later"
                elif writer.known < commit.start <= taker.known:
                    yield taker, commit, f"it took {item}, which the next saw to be gone"


def _times(history):
    """A chain of moments, one for each report, keeps the number of edges linear."""
    commits = sorted(history.commits, key=lambda commit: commit.known)
    moments = list(range(len(commits)))
    known = [commit.known for commit in commits]
    for moment, following in itertools.pairwise(moments):
        yield moment, following, None
    for moment, commit in zip(moments, commits):
        yield commit, moment, "it was reported before the next was asked for"
        if count := bisect.bisect_left(known, commit.start):
            yield moments[count - 1], commit, None


def _shorten(cycle, edges):
    """The shortest cycle through any of the first few commits of this one."""
    successors = defaultdict(list)
    for before, after in edges:
        successors[before].append(after)

    def ring_through(first):
        came_from, queue = {}, [first]
        for node in queue:
            for following in successors[node]:
                if following not in came_from:
                    came_from[following] = node
                    queue.append(following)
            if first in came_from:
                break
        ring = [first, came_from[first]]
        while ring[-1] is not first:
            ring.append(came_from[ring[-1]])
        return ring[::-1]

    return min(map(ring_through, [node for node in cycle if type(node) is not int][:30]), key=len)
