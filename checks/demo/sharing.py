"""How the runners here and in checks/bugs share the machine among their tests, and count what each one costs."""

import math
import os
import threading
import time
from collections import deque
from pathlib import Path


def processor_seconds(process):
    """Waits for a child, and gives the time of it and of all the processes that it has waited for."""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    return usage.ru_utime + usage.ru_stime


class Pace:
    """Keeps starts so many seconds apart."""

    def __init__(self, seconds):
        self.seconds, self.next_start, self.starting = seconds, 0, threading.Lock()

    def wait(self):
        """Gives the time at which the caller's turn has come."""
        with self.starting:
            time.sleep(max(0, self.next_start - time.monotonic()))
            began = time.monotonic()
            self.next_start = began + self.seconds
            return began


class Headroom(threading.Thread):
    """Admits `least` tests at once on any machine, and up to `most` while this process's cores are partly idle."""

    # A starting cluster takes about four cores for some seconds. The look at the cores begins once the last one has got that far.
    BETWEEN_STARTS_S, LOOKS, BETWEEN_LOOKS_S, LEAST_IDLE = 4, 5, 0.5, 0.45

    def __init__(self, least, most):
        super().__init__(daemon=True)
        self.least, self.most, self.running = least, most, set()
        self.looks, self.last_start = deque([idle_and_all_ticks()] * self.LOOKS, self.LOOKS), -math.inf
        self.start()

    def run(self):
        while True:
            time.sleep(self.BETWEEN_LOOKS_S)
            self.looks.append(idle_and_all_ticks())

    def has_room(self):
        (idle_then, all_then), (idle_now, all_now) = self.looks[0], self.looks[-1]
        is_idle = idle_now - idle_then > self.LEAST_IDLE * (all_now - all_then)
        running = sum(not test.done() for test in self.running)
        return time.monotonic() > self.last_start + self.BETWEEN_STARTS_S and running < (self.most if is_idle else self.least)

    def admit(self, start):
        """Waits for room, and gives the future that `start` does."""
        while not self.has_room():
            time.sleep(0.1)
        self.last_start = time.monotonic()
        self.running.add(test := start())
        return test


def idle_and_all_ticks():
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [[*map(int, row[1:9])] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
    return sum(row[3] for row in rows), sum(map(sum, rows))
