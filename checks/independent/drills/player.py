"""Plays the chosen drills, each in its phase of the run."""

import time
import traceback

from drive.node import Stuck

from . import alarms, cluster, doubt, edits, failing_plant, holds, interlocks, plant, rationing, requests, rest

NEED_VERSION_4 = holds.UNDER_FIRE + alarms.UNDER_FIRE + edits.UNDER_FIRE + interlocks.UNDER_FIRE
UNDER_FIRE = requests.DRILLS + NEED_VERSION_4
UNDER_LOAD = sum((each.DRILLS for each in (holds, alarms, edits, interlocks, failing_plant, rest, plant, doubt, rationing, cluster)), ())
LAST = (cluster.after_the_restore,) + alarms.LAST_DRILLS + interlocks.LAST_DRILLS + failing_plant.LAST_DRILLS + cluster.LAST_DRILLS + rationing.LAST_DRILLS


def name_of(drill):
    return drill.__name__.replace("_", "-")


NAMES = tuple(dict.fromkeys(map(name_of, UNDER_FIRE + UNDER_LOAD + LAST)))


class Player:
    def __init__(self, desk, names, say):
        self._desk, self._names, self._say = desk, names, say

    def repeat(self, drills, stop):
        self.play(drills)
        while not stop.wait(1):
            self.play(drills)

    def play(self, drills):
        """A drill that cannot finish is on record as such, and the next one goes ahead."""
        for drill in drills:
            if drill in NEED_VERSION_4 and not self._desk.cluster.guards_holds:
                continue
            if name_of(drill) in self._names or drill is cluster.after_the_restore:  # The last drills need it.
                began, end = time.monotonic(), "done"
                try:
                    drill(self._desk)
                except Exception as error:
                    end = str(error) if isinstance(error, Stuck) else traceback.format_exc()
                self._desk.expect("drills-finish", name_of(drill), end, "done")
                if drills is not UNDER_FIRE or end != "done":
                    self._say(f"drill {name_of(drill)}, in {time.monotonic() - began:.1f} s: {end}")
