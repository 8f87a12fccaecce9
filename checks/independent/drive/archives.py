"""Reads the audit and the trends."""

import time
from urllib.parse import urlencode

from .node import wait_until
from .stock import must_get

ALL_TIME = {"since": "2000-01-01T00:00:00Z", "until": "2100-01-01T00:00:00Z"}  # A leader's clock may be wrong.
COPY_PATIENCE_S = 60
SPOT_CHECK_GAP_S = 0.5


def spot_check(client, random, record, stop):
    """Keeps looking up answered keys in the audit, new and old. Only so is the copy of each passing leader seen."""
    answered, seen = [], 0
    while not stop.wait(SPOT_CHECK_GAP_S):
        news = record.entries[seen:]
        seen += len(news)
        answered += [entry["body"] for entry in news if entry["kind"] == "answer" and entry["status"] == 200 and "why" in entry["body"]]
        if answered:
            body, sent = random.choice([answered[-1], random.choice(answered)]), time.time()
            code, page = client.get("/v1/audit?" + urlencode({"building": body["building"], "name": body["key"], **ALL_TIME}), 0)
            if code == 200:
                _note_audit(record, sent, body["key"], [page])


def read_audit(client, record):
    def read():
        return _note_audit(record, time.time(), None, list(_pages(client, "/v1/audit", limit=1000)))

    wait_until("an audit that lacks nothing", read, COPY_PATIENCE_S)


def _note_audit(record, sent, key, pages):
    """Returns whether the answer claims to be whole."""
    is_whole = not pages[-1]["next"] and not any(page["missing"] for page in pages)
    record.note("audit", sent=sent, key=key, is_whole=is_whole, records=[each for page in pages for each in page["records"]])
    return is_whole


def read_trends(client, devices, record):
    for device in devices:
        wait_until(f"trends of {device} that lack nothing", lambda: _note_trends(client, device, record), COPY_PATIENCE_S)


def _note_trends(client, device, record):
    pages, rows = list(_pages(client, "/v1/trends", name=device)), {}
    for series in (series for page in pages for series in page["series"] if series["role"] != "health"):
        rows.setdefault(series["point"], []).extend(series["rows"])
    is_whole = not any(page["incomplete"] for page in pages)
    record.note("trends", device=device, is_whole=is_whole, rows=rows)
    return is_whole


def _pages(client, path, **query):
    query |= ALL_TIME
    while query["since"]:
        page = must_get(client, path, **query)
        query["since"] = page["next"]
        yield page
