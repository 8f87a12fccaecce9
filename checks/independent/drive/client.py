"""One client: it asks until it has an outcome, and records every exchange."""

import bisect
import time
from collections import defaultdict

from .workload import Workload

PATIENCE_S = 120
MOST_TRIES = 4
KEY_LIFE_S = 600  # After that a key may be forgotten, and sending it again would rightly run it again.


class Client:
    def __init__(self, api, device_logs, random, record):
        self._api, self._device_logs, self._random, self._record = api, device_logs, random, record
        self._node = random.randrange(api.size)
        self._finished, self._first_sent, self._told = [], {}, defaultdict(list)

    def work(self, campus, cluster, think_s, stop):
        workload = Workload(campus, self._random, cluster)
        while not stop.wait(self._random.uniform(0, 2 * think_s)):
            draw = self._random.random()
            kept = self._with_living_keys()
            if draw < 0.7 or not kept:
                self._order(workload, cluster)
            elif draw < 0.8:
                self.read(workload.bag_to_read(), patience_s=0)
            elif draw < 0.88:
                self._look_up(self._finished[-1])
            elif draw < 0.96:
                self._post(self._random.choice(kept))
            else:
                self._reuse_key(self._random.choice(kept), campus)

    def _order(self, workload, cluster):
        """If a latch refuses it, the client gives up, or asks again: with the ids that it was told, or first with older ones."""
        make, names = workload.next, []
        for _ in range(MOST_TRIES):
            stamp = self._record.stamp()
            why = f"order {stamp}" if stamp % 2 and cluster.guards_holds else None  # Reasons came with the same version.
            shape, lines, *terms = make(stamp)
            answer = self.transact(stamp, shape, [f"resets {', '.join(names)}"] * bool(names) + lines, *terms, why)
            told, draw = answer.get("latched_by"), self._random.random()
            if not told or draw < 0.15:
                return
            stale = [name for name in self._told[answer["bag"]] if name not in told][-2:]
            self._told[answer["bag"]] = stale + told
            make, names = workload.again, stale if stale and draw < 0.4 else names + told

    def _with_living_keys(self):
        oldest = time.time() - KEY_LIFE_S
        return self._finished[bisect.bisect(self._finished, oldest, key=lambda request: self._first_sent[request["key"]]) :]

    def transact(self, stamp, shape, lines, deadline_ms, priority, why=None):
        request = {
            "key": f"k{stamp}",
            "lines": "\n".join(lines),
            "deadline_ms": deadline_ms,
            "priority": priority,
            **({"why": why} if why else {}),
        }
        self._first_sent[request["key"]] = time.time()
        self._record.note("request", shape=shape, **request)
        if self._random.random() < 0.1:  # The same key then runs at two coordinators at once.
            self._api.abandon(self._random.randrange(self._api.size), "/v1/transactions", request)
        code, body = self._insist(lambda: self._post(request), PATIENCE_S)
        if code == 200:
            self._finished.append(request)
        return body

    def ask_everything_again(self):
        for request in self._finished:
            self._insist(lambda: self._look_up(request, is_last=True), PATIENCE_S)

    def read(self, bag, patience_s=PATIENCE_S):
        code, body = self.get(f"/v1/bags/{bag}", patience_s)
        if code != 200:
            return None
        tuples = [entry["tuple"] for entry in body["entries"]]
        self._record.note("read", bag=bag, tuples=tuples)
        return tuples

    def get(self, path, patience_s=PATIENCE_S):
        return self._insist(lambda: self._call("GET", path), patience_s)

    def _reuse_key(self, request, campus):
        room = self._random.choice([plant for plant in campus.plants if plant.building == _home(request)])
        lines = f'put {room.name}/receipts ("receipt", {self._record.stamp()})'
        self._exchange("reuse", request, "POST", "/v1/transactions", {**request, "lines": lines})

    def _post(self, request):
        return self._exchange("post", request, "POST", "/v1/transactions", request)

    def _look_up(self, request, is_last=False):
        path = f"/v1/transactions?key={request['key']}&building={_home(request)}"
        return self._exchange("last look" if is_last else "look", request, "GET", path)

    def _exchange(self, how, request, method, path, payload=None):
        sent, node = time.time(), self._node + 1
        code, body = self._call(method, path, payload)
        if body.get("parts"):
            self._device_logs.drain()
        self._record.note("answer", how=how, key=request["key"], sent=sent, coordinator=node, status=code, body=body)
        return code, body

    def _call(self, method, path, payload=None):
        code, body = self._api.call(self._node, method, path, payload)
        if code != 200 or self._random.random() < 0.1:
            self._node = self._random.randrange(self._api.size)
        return code, body

    def _insist(self, ask, patience_s):
        limit = time.monotonic() + patience_s
        while True:
            code, body = ask()
            if code in (200, 400, 401, 403, 404, 405, 409, 413) or time.monotonic() >= limit:
                return code, body
            time.sleep(0.05)


def _home(request):
    return next(word for word in request["lines"].split() if "/" in word).split("/")[0]
