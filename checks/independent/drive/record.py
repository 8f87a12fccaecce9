"""Everything that was sent, received or done to the cluster, as a list of JSON objects."""

import itertools
import json
import time

VERSION = 5


class Record:
    def __init__(self, first_stamp=1001):
        self.entries = []
        self._stamps = itertools.count(first_stamp)

    def note(self, kind, **fields):
        self.entries.append({"kind": kind, "t": time.time(), **fields})

    def stamp(self):
        """A number used once in a run, so that a tuple's value tells who wrote it."""
        return next(self._stamps)

    def save(self, path):
        with open(path, "w", encoding="utf-8") as file:
            for entry in [{"kind": "format", "t": 0, "version": VERSION}, *self.entries]:
                file.write(json.dumps(entry) + "\n")


def load(path):
    with open(path, encoding="utf-8") as file:
        entries = [json.loads(line) for line in file]
    if entries[:1] != [{"kind": "format", "t": 0, "version": VERSION}]:
        raise ValueError(f"{path} is not a record of version {VERSION}")
    return entries
