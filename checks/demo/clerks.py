"""A steady load of clients' transactions for a test's cluster."""

import http.client
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

from campus import until


class Clerks:
    """Four clients, which each take the next number in one building and file an order under it in another, again and again.

    `numbers` has the number that each committed order was answered with, by its key.
    """

    BAGS = "bag b1/next holds (0)\nbag b2/orders\n"

    def __init__(self, cluster):
        self.apis, self.token = itertools.cycle(cluster.apis.values()), (cluster.folder / "credentials/client/token").read_text().strip()
        self.numbers, self.keys, self.done = {}, itertools.count(), threading.Event()

    def ask(self, method, path, body=None):
        """The body of the first answer with the status 200, from the coordinators in turn."""
        def attempt():
            connection = http.client.HTTPConnection(next(self.apis), timeout=20)
            try:
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                answer = json.loads(response.read())
            except (OSError, http.client.HTTPException):
                return None
            finally:
                connection.close()
            assert response.status in (200, 202, 503), (response.status, answer)
            return response.status == 200 and answer

        return until(f"an answer to {body or path}", attempt)

    def order(self, key):
        """The order's number, or None if it aborted."""
        lines = f'get b1/next (?n); put b1/next (?n + 1); put b2/orders ("{key}", ?n)'
        answer = self.ask("POST", "/v1/transactions", {"key": key, "lines": lines})
        return answer["ops"][0]["tuple"][0] if answer["outcome"] == "committed" else None

    def filed(self):
        return [entry["tuple"] for entry in self.ask("GET", "/v1/bags/b2/orders?limit=10000")["entries"]]

    def work(self):
        while not self.done.wait(0.2):
            key = f"order-{next(self.keys)}"
            if (number := self.order(key)) is not None:
                self.numbers[key] = number

    def await_more(self, orders):
        enough = len(self.numbers) + orders
        until("more orders", lambda: any(clerk.done() for clerk in self.clerks) or len(self.numbers) >= enough)

    def __enter__(self):
        self.pool = ThreadPoolExecutor(4)
        self.clerks = [self.pool.submit(self.work) for _ in range(4)]
        return self

    def __exit__(self, *raised):
        self.done.set()
        self.pool.shutdown()
        for clerk in self.clerks:
            clerk.result()
