"""Guests hold tokens with a scope and a short life. They ask for things in and out of scope, before and after expiry."""

import json
import time
from datetime import datetime, timezone

LIFE_S = (3, 7)
NEXT_TOKEN_S = 2
THINK_S = 0.05
SILENCE_S = 1  # A paused coordinator finds the request when it wakes, perhaps after the token's end.
LISTS = ("/v1/devices", "/v1/points", "/v1/holds", "/v1/locks", "/v1/batteries", "/v1/bags/health", "/v1/audit?limit=20")


class Guests:
    def __init__(self, cluster, campus, record, stop):
        self._cluster, self._campus, self._record, self._stop = cluster, campus, record, stop
        self._tokens = []

    def issue(self, random):
        with self._cluster.api() as api:
            while not self._stop.is_set():
                # Scopes came with the same cluster version as the guard of holds.
                is_made = self._cluster.guards_holds and self._issue_one(api, random)
                self._stop.wait(NEXT_TOKEN_S if is_made else 4 * THINK_S)

    def _issue_one(self, api, random):
        own, other = random.sample(self._campus.busy_rooms, 2)
        roles = [f"operator@{random.choice([own.name, own.building])}"]
        roles += random.choice([[], [f"viewer@{other.name}"], [f"viewer@{other.building}"]])
        name, expires = f"guest-{self._record.stamp()}", round(time.time() + random.uniform(*LIFE_S))
        asked = {"name": name, "roles": roles, "expires": f"{datetime.fromtimestamp(expires, timezone.utc):%FT%TZ}"}
        code, made = api.call(random.randrange(api.size), "POST", "/v1/tokens", asked)
        self._record.note("guest token", name=name, roles=roles, expires=expires, status=code)
        if code == 201:
            self._tokens.append({"name": name, "secret": made["secret"], "own": own, "other": other})
        return code == 201

    def ask(self, random):
        """Each request is sent once, to any coordinator. The stream and the last listing tell what came of a lost one."""
        while not self._stop.wait(THINK_S):
            if self._tokens:
                token = random.choice(self._tokens[-3:] if random.random() < 0.9 else self._tokens)
                needs, path, request = self._draw(token, random)
                with self._cluster.api(SILENCE_S, token["secret"]) as api:
                    node, sent = random.randrange(api.size), time.time()
                    code, body = api.call(node, "POST" if request else "GET", path, request or None)
                self._record.note(
                    "guest", token=token["name"], coordinator=node + 1, sent=sent, needs=needs, path=path, status=code, body=body, **request,
                )

    def _draw(self, token, random):
        """The (role, name)s that a request needs, its path, and its body."""
        rooms = [token["own"], token["own"], token["other"], random.choice(self._campus.busy_rooms)]
        first, second = random.choices(rooms, k=2)
        if random.random() < 0.4:
            stamp = self._record.stamp()
            lines = [("put", f"{first.name}/receipts", f'("receipt", {stamp})')]
            if first != second:
                lines.append(random.choice([
                    ("put", f"{second.name}/receipts", f'("receipt", {stamp})'), ("rd", f"{second.building}/census", '("count", ?n)'),
                ]))
            needs = [["viewer" if verb == "rd" else "operator", bag] for verb, bag, _ in lines]
            return needs, "/v1/transactions", {"key": f"g{stamp}", "lines": "\n".join(map(" ".join, lines)), "deadline_ms": 1000}
        bag = f"{first.name}/{random.choice(['fan', 'locker'])}"
        return random.choice([
            ([["viewer", bag]], f"/v1/bags/{bag}", {}),
            ([], random.choice(LISTS), {}),
            ([], f"/v1/history?building={token['own'].building}&limit=20", {}),
            ([["admin", ""]], random.choice(["/v1/tokens", f"/v1/bags?building={first.building}"]), {}),
        ])

    def listen(self, random):
        """Stays on a stream until the coordinator ends it."""
        while not self._stop.wait(THINK_S):
            for token in self._tokens[-1:]:
                with self._cluster.api(token=token["secret"]) as api:
                    node = random.randrange(api.size)
                    for event in api.events(node, "/v1/outcomes", None):
                        if self._stop.is_set():
                            return
                        if event and event.get("event") == "outcome":
                            self._record.note("guest outcome", token=token["name"], coordinator=node + 1, body=json.loads(event["data"]))
