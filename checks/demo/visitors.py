"""A steady load for a test's cluster."""

import itertools
import threading
import time

from by_hand import type_in
from campus import until


class Visitors(threading.Thread):
    """Badges in at a door, one after another, and times each until the lamp shows its number."""

    badges = itertools.count(1)

    def __init__(self, devices, door, lamp):
        super().__init__()
        self.devices, self.door, self.lamp = devices, door, lamp
        self.waits, self.done, self.failure = [], threading.Event(), None

    def run(self):
        try:
            while not self.done.wait(0.1):
                badge, began = next(self.badges), time.monotonic()
                type_in(self.devices, f"{self.door} badge {badge}")
                self.devices.printed(rf'{self.lamp} act \("level", {badge}\)')
                self.waits.append(time.monotonic() - began)
        except AssertionError as failure:
            self.failure = failure

    def await_more(self, firings):
        enough = len(self.waits) + firings
        until("more firings", lambda: self.failure or len(self.waits) >= enough)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *raised):
        self.done.set()
        self.join()
        if self.failure:
            raise self.failure

    def __str__(self):
        return f"{len(self.waits)} firings, median {sorted(self.waits)[len(self.waits) // 2]:.2f} s, longest {max(self.waits):.2f} s"
