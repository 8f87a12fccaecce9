"""The wing's part in a run. It keeps a record of its own, since the main judges know none of its forms."""

import threading
import time

from drive.client import Client
from drive.node import Stuck, wait_until
from drive.stock import history_pages, must_get, rows_of

from . import site
from .hardware import Hardware
from .work import Work, look

SETTLE_PATIENCE_S = 100
STILL_S = 2
STATUS_SILENCE_S = 1


class Wing:
    def __init__(self, record, has_rules):
        self._record, self.has_rules = record, has_rules
        self._cluster = self._hardware = None
        self._clients, self._jobs = [], []
        self._stop_work, self._stop_reading = threading.Event(), threading.Event()

    def rules(self):
        return f"bag {site.LOG}\n" + site.RULES * self.has_rules

    def place(self, cluster, folder, radio_port):
        """Makes its nodes, and returns them."""
        self._cluster, self._hardware = cluster, Hardware(cluster, folder, radio_port, self._record)
        return self._hardware.nodes

    def start(self):
        with self._cluster.api() as api:
            self._hardware.start(lambda: (row := self._look(api)) and row["joined"] == row["devices"] - len(site.FAILING))

    def begin(self, spawn, chance):
        """`spawn` runs a job in a thread, and `chance` gives the random source of a purpose."""
        cluster, work = self._cluster, Work(self._hardware, self._record, self._stop_work)

        def client():
            self._clients.append(Client(cluster.api(), self._hardware, chance(f"wing client {len(self._clients)}"), self._record))
            return self._clients[-1]

        jobs = [
            *((work.blow, lab) for lab in site.RULED_LABS + site.ASKED_LABS), *((work.call, lab) for lab in site.RULED_LABS),
            *((work.ask_with_proof, lab, client()) for lab in site.ASKED_LABS),
            (work.trip,), (work.command_dampers, client()), (work.command_dampers, client()), (work.command_skid, client()),
            (work.press_in_smoke,), (work.fail_devices,), (work.take_out_of_service, cluster.api()),
            (work.watch_alarms, cluster.api(STATUS_SILENCE_S)),
        ]
        spawn(self._hardware.follow, self._stop_reading)
        self._jobs = [spawn(*job, chance(f"wing {n}")) for n, job in enumerate(jobs)]

    def _look(self, api):
        rows = (look(api, n, self._record) for n, node in enumerate(self._cluster.coordinators) if node.is_serving)
        return next(filter(None, rows), None)

    def settle(self):
        """Ends its work, and waits until every device is well, nothing is open or owed, and nothing has been decided for a while."""
        self._stop_work.set()
        for job in self._jobs:
            job.join()
        decided, busy_at = None, time.monotonic()

        def is_still():
            nonlocal decided, busy_at
            row = self._look(api)
            is_open = not row or row["undecided"] or row["pending_parts"] or row["health"].get("ok") != row["devices"]
            if is_open or row["committed"] + row["aborted"] != decided or any(alarm["kind"] == "left-out" for alarm in row["alarms"]):
                decided, busy_at = row and row["committed"] + row["aborted"], time.monotonic()
            return time.monotonic() - busy_at > STILL_S

        with self._cluster.api() as api:
            wait_until("the wing to settle", is_still, SETTLE_PATIENCE_S)

    def take_stock(self):
        for client in self._clients:
            client.ask_everything_again()
        client = self._clients[0]
        pages = list(history_pages(client, site.NAME))
        (log,) = (bag for bag in must_get(client, "/v1/bags", building=site.NAME)["bags"] if bag["bag"] == site.LOG)
        if log["size"] != len(log["entries"]):
            raise Stuck(f"could not list all of {site.LOG}")
        self._record.note("read", tuples=[entry["tuple"] for entry in log["entries"]])
        with self._cluster.api() as api:
            wait_until("the wing's alarms", lambda: self._look(api), SETTLE_PATIENCE_S)
        devices = {row["name"]: {name: row[name] for name in ("tuples", "holds")} for row in rows_of(client, "/v1/devices", site.NAME)}
        self._stop_reading.set()
        self._hardware.drain()
        decisions = [body for page in pages for body in page["decisions"]][::-1]
        self._record.note("stock", decisions=decisions, missed=max(page["missed"] for page in pages), devices=devices)

    def close(self, record):
        """Puts its own record into the main one, if it has begun."""
        self._stop_work.set()
        self._stop_reading.set()
        if self._jobs:
            record.note("wing", entries=list(self._record.entries))
