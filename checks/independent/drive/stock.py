"""Reads what the cluster holds and remembers."""

import time
from datetime import datetime, timedelta
from urllib.parse import urlencode

from .node import Stuck

LISTED_TUPLES = 32  # The most that a row of /v1/devices shows.
ROOMS_A_PROBE = 7
LINES_A_DEVICE = 16  # The most that one request may have.


class Stock:
    def __init__(self, record):
        self._record = record
        self._device_bags = {}
        self.listed = set()

    def list_stores(self, client, building, kind):
        sent = time.time()
        bags = [bag for bag in must_get(client, "/v1/bags", building=building)["bags"] if not bag["bag"].endswith("/:alarms")]
        if any(bag["size"] != len(bag["entries"]) for bag in bags):
            raise Stuck(f"could not list all of {building}")
        for bag in bags:
            self._record.note(kind, sent=sent, bag=bag["bag"], tuples=[entry["tuple"] for entry in bag["entries"]])

    def list_building(self, client, building):
        self.list_stores(client, building, "final")
        sent = time.time()
        for row in _devices(client, building):
            tuples = row["tuples"] if len(row["tuples"]) < LISTED_TUPLES else client.read(row["name"])
            self._device_bags[row["name"]] = tuples
            self._record.note("final", sent=sent, bag=row["name"], tuples=tuples)
        self._record.note("latches", building=building, rows=list(rows_of(client, "/v1/latches", building)))
        self.listed.add(building)

    def probe(self, client, zones):
        """A list shows only the coordinators' mirror. A commit means that the devices vouched for it."""
        for first in range(0, len(zones), ROOMS_A_PROBE):
            by_device = [
                [f'rd {device} ("{name}", {value})' + " under holds" * (name == "speed") for name, value in self._device_bags[device] if name != "ppm"]
                for devices in zones[first : first + ROOMS_A_PROBE]
                for device in devices
            ]
            for lines in within_limit(by_device):
                answers = (client.transact(self._record.stamp(), "probe", lines, 10_000, "normal") for _ in range(3))
                if not any((last := answer).get("outcome") == "committed" for answer in answers):
                    self._record.note("trouble", what=f"devices did not vouch for their bags in three tries: {last}")

    def read_past(self, client, building):
        """Notes the building's history, and its devices' health and holds."""
        pages = list(history_pages(client, building))
        decisions = [(each["txn"], each["outcome"], each["ops"]) for page in pages for each in page["decisions"]]
        self._record.note("past", building=building, decisions=decisions, missed=max(page["missed"] for page in pages))
        rows = list(_devices(client, building))
        self._record.note("health", states={row["name"]: row["health"] for row in rows})
        for row in (row for row in rows if "/pump-" in row["name"]):
            self._record.note("shown", device=row["name"], outputs=row["outputs"], holds=row["holds"])

    def recall(self, client, building, first, last):
        """Fills a gap in the stream from history."""
        since, until = (
            (datetime.fromisoformat(text.replace("Z", "+00:00")) + timedelta(seconds=margin_s)).isoformat()
            for text, margin_s in ((first, -1), (last, 1))
        )
        for page in history_pages(client, building, since=since, until=until):
            for body in page["decisions"]:
                self._record.note("recalled", body=body)


def within_limit(lines_by_device):
    """Every line, in as few requests as the limit on one device's lines allows."""
    for first in range(0, max(map(len, lines_by_device)), LINES_A_DEVICE):
        yield [line for lines in lines_by_device for line in lines[first : first + LINES_A_DEVICE]]


def history_pages(client, building, **query):
    while query.get("before") != 0:
        page = must_get(client, "/v1/history", building=building, limit=1000, **query)
        query["before"] = page["before"]
        yield page


def _devices(client, building):
    return rows_of(client, "/v1/devices", building)


def rows_of(client, path, building):
    after, misses = {}, 0
    while misses < 20:
        page = must_get(client, path, building=building, limit=1000, **after)
        misses += bool(page["missing"])
        if not page["missing"]:
            yield from page["rows"]
            if not page["more"]:
                return
            after = {"after": page["rows"][-1]["name"]}
    raise Stuck(f"{building} stayed missing from {path}")


def must_get(client, path, **query):
    code, body = client.get(f"{path}?{urlencode(query)}")
    if code != 200:
        raise Stuck(f"GET {path} {query} got {code} {body}")
    return body
