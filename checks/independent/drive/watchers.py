"""Follows the devices' own logs and the stream of outcomes."""

import json
import re
import sys
import threading
import time

PAIR = re.compile(r'\("(\w+)", (-?\d+)\)')


class DeviceLogs:
    """The lines of `rouse devices --show`. Each was printed after its `since` and before its `t`."""

    def __init__(self, racks, record):
        self._files = [open(rack.output, "rb", buffering=0) for rack in racks]
        self._unfinished = [b""] * len(racks)
        self._record = record
        self._drained_from = 0
        self._samples = set()
        self._lock = threading.RLock()

    def drain(self):
        """Records every line printed so far, so that what is recorded next is known to have come after them."""
        asked = time.time()
        with self._lock:
            if self._drained_from > asked:
                return
            since, self._drained_from = self._drained_from, time.time()
            for n, file in enumerate(self._files):
                text, _, self._unfinished[n] = (self._unfinished[n] + file.read()).rpartition(b"\n")
                now, lines = time.time(), json.loads(b"[" + text.replace(b"\n", b",") + b"]")
                self._samples.update(line["tuple"] for line in lines if line.get("event") == "sample")
                self._record.entries.extend([
                    {
                        "kind": "device", "t": now, "since": since, "device": sys.intern(line["device"]),
                        "event": sys.intern(line["event"]), "tuple": pair_in(line["tuple"]),
                    }
                    for line in lines
                    if "event" in line and (line["event"] != "sample" or "ppm" in line["tuple"])
                ])

    def drop_torn_line(self, rack):
        """A kill can fall in the middle of a line, which the next process's first would then run on from."""
        with self._lock:
            self._files[rack].read()
            self._unfinished[rack] = b""

    def has_sampled(self, point, value):
        return f'("{point}", {value})' in self._samples

    def close(self):
        self.drain()
        with self._lock:
            self._close_files()

    def close_if(self, is_whole):
        """Ends the record of the devices if it passes the test, with no line between the two. Returns whether it did."""
        with self._lock:
            self.drain()
            if is_whole():
                self._close_files()
            return not self._files

    def _close_files(self):
        while self._files:
            self._files.pop().close()

    def follow(self, stop):
        while not stop.wait(0.01):
            self.drain()


def pair_in(text):
    pair = text and PAIR.fullmatch(text)
    return [pair[1], int(pair[2])] if pair else None


def follow_outcomes(cluster, building, record, recall, has_begun, stop):
    """After a `missed` event it calls `recall` with the times of the decisions on either side of the gap."""
    last_id, node, decided, has_gap = None, 0, "2020-01-01T00:00:00Z", False
    with cluster.api() as api:
        while not stop.is_set():
            for event in api.events(node, f"/v1/outcomes?building={building}", last_id):
                if stop.is_set():
                    return
                if event is None:
                    continue
                if event.get("event") == "outcome":
                    body = json.loads(event["data"])
                    record.note("outcome", body=body)
                    if body["decided"]:
                        if has_gap:
                            recall(building, decided, body["decided"])
                        decided, has_gap = body["decided"], False
                elif event.get("event") == "missed":
                    record.note("missed", building=building, count=json.loads(event["data"])["missed"])
                    has_gap = True
                if "id" in event:
                    last_id = event["id"]
                    has_begun.set()
            node = (node + 1) % api.size
            time.sleep(0.05)
