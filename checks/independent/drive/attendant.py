"""Stands in for the operator whom the alarm `dropped` calls. Later stages wait until somebody acknowledges it."""

import time

LOOK_EVERY_S = 0.5
READS_FOR_S = 1  # Time for a stage that does not wait to show itself.
SILENCE_S = 1


def attend(cluster, buildings, record, stop):
    first_seen, node = {}, 0
    with cluster.api(SILENCE_S) as api:
        while not stop.wait(LOOK_EVERY_S):
            node = (node + 1) % api.size
            code, status = api.call(node, "GET", "/v1/status")
            for building, alarm in _dropped(status["buildings"] if code == 200 else (), buildings):
                now = time.monotonic()
                if now - first_seen.setdefault((building, alarm["id"]), now) >= READS_FOR_S:
                    sent = time.time()
                    code, _ = api.call(node, "POST", "/v1/alarms/acknowledge", {"building": building, "id": alarm["id"]})
                    record.note("acknowledge", sent=sent, status=code, alarm=alarm)


def _dropped(rows, buildings):
    return [
        (row["name"], alarm)
        for row in rows
        if row["name"] in buildings
        for alarm in row.get("alarms") or ()
        if alarm["kind"] == "dropped" and not alarm["acknowledged"]
    ]
