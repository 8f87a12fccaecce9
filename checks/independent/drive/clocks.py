"""Wrong and stepping dates and times, by libfaketime. Monotonic clocks stay right.

A clock is always off by whole hours, and a run takes under half an hour. So the judge can tell the true time of whatever a
node has stamped.
"""

import glob
import os

LIBRARIES = "/usr/lib/*/faketime/libfaketimeMT.so.1"
ERRORS_H = (-2, -1, 0, 0, 1, 3, 26, 24 * 40)
NOTICED_S = 1  # How long the library keeps what it has read.


def faketime_path():
    return next(iter(glob.glob(LIBRARIES)), None)


class Clocks:
    def __init__(self, folder, record, say):
        self._folder, self._record, self._say = folder / "clocks", record, say
        self._folder.mkdir()
        self._names = []

    def environment(self, name):
        self._names.append(name)
        self._write(name, 0)
        return {
            "LD_PRELOAD": faketime_path(), "FAKETIME_TIMESTAMP_FILE": str(self._folder / name),
            "FAKETIME_CACHE_DURATION": str(NOTICED_S), "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }

    def step_one(self, random):
        self.set(random.choice(ERRORS_H), [random.choice(self._names)])

    def step_all(self, random):
        self.set(random.choice(ERRORS_H))

    def set(self, hours, names=None):
        self._record.note("clock", hours=hours, nodes=names or self._names)
        self._say(f"clock: {', '.join(names or ['all'])} off by {hours} h")
        for name in names or self._names:
            self._write(name, hours)

    def _write(self, name, hours):
        (self._folder / "next").write_text(f"{hours * 3600:+d}\n")
        os.replace(self._folder / "next", self._folder / name)


def remove_leftovers(pid):
    """The library's shared memory outlives a process that is killed."""
    for path in (f"/dev/shm/faketime_shm_{pid}", f"/dev/shm/sem.faketime_sem_{pid}"):
        if os.path.exists(path):
            os.remove(path)
