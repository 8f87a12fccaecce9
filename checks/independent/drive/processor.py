"""Notes how the cores that the run may use have spent their time. It needs Linux, and elsewhere notes nothing."""

import os
from pathlib import Path

STAT = Path("/proc/stat")
EVERY_S = 1
IDLE, WAITING_FOR_DISK, STOLEN = 3, 4, 7


def follow(record, stop):
    before = _ticks() if STAT.exists() else None
    while before and not stop.wait(EVERY_S):
        now = _ticks()
        spent, before = [new - old for new, old in zip(now, before)], now
        if total := sum(spent):
            record.note("processor", idle=(spent[IDLE] + spent[WAITING_FOR_DISK]) / total, stolen=spent[STOLEN] / total)


def _ticks():
    ours = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    rows = (line.split() for line in STAT.read_text().splitlines())
    return [sum(column) for column in zip(*(map(int, row[1 : STOLEN + 2]) for row in rows if row[0] in ours))]
