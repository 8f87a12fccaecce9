"""What an administrator does while the cluster is under load and its nodes fail."""

import time

from .campus import EDITIONS
from .node import Stuck

DISABLED_S = {"gate": 3, "answer": 6}
PATIENCE_S = 90


class Upkeep:
    def __init__(self, api, client, campus, record, say):
        self._api, self._client, self._campus, self._record, self._say = api, client, campus, record, say
        self._node = 0
        self._editions = {1: 0}  # By version of the site.
        self._spares, self._replaced = [f"{plant.name}/spare" for plant in campus.plants], []
        self.backups = []  # Notes for the record, with files that are unpacked once the load has ended.

    def deck(self):
        return [self.edit, self._roll_back, self._disable, self.back_up, self._replace]

    def edit(self, _):
        edition = len(self._editions) % EDITIONS
        self._apply("edit", edition, files=self._campus.files(edition))

    def _roll_back(self, random):
        if len(self._editions) == 1:
            self.edit(random)
        version = random.choice(sorted(self._editions)[:-1])
        self._apply("roll back", self._editions[version], files_of=version)

    def _apply(self, what, edition, **source):
        """The base keeps a try that a paused coordinator held back from undoing a later edit."""
        sent, why = time.time(), f"{what} {self._record.stamp()}"
        self._record.note("edit asked", edition=edition)

        def body():
            return {**source, "why": why, "base": self.versions()[-1]["version"]}

        answer = self._insist("PUT", "/v1/site", body)
        self._editions[answer["version"]] = edition
        self._done("edit", sent, version=answer["version"], why=why if answer["changed"] else None)

    def note_unchanged_site(self):
        self._editions[self.versions()[-1]["version"]] = 0

    def versions(self):
        return self._insist("GET", "/v1/site/versions")["versions"]

    def _disable(self, _):
        for template, for_s in DISABLED_S.items():
            sent = time.time()
            answer = self._insist("POST", "/v1/rules/disable", lambda: {"rule": template, "for_ms": for_s * 1000})
            self._done("disable", sent, rules=answer["rules"], for_s=for_s)

    def back_up(self, _):
        sent = time.time()
        file = self._insist("GET", "/v1/backup")
        self.backups.append({"sent": sent, "t": time.time(), "file": file})
        self._say(f"backup: done in {time.time() - sent:.1f} s")

    def restore(self):
        if not self.backups:
            raise Stuck("no backup succeeded, so none can be restored")
        self._insist("PUT", "/v1/backup", lambda: self.backups[-1]["file"])

    def _replace(self, random):
        """No next unit ever joins, so from then on every command to the device must fail."""
        if self._spares:
            device, sent = self._spares.pop(), time.time()
            self._insist("PUT", "/v1/unit", lambda: {"device": device, "unit": 2})
            self._done("replace", sent, device=device)
            self._replaced.append(device)
        self.command_replaced(random)

    def command_replaced(self, random):
        for device in self._replaced[-2:]:
            stamp, room = self._record.stamp(), random.choice(self._campus.busy_rooms)
            lines = [f'put {bag} ("position", {stamp})' for bag in (f"{room.name}/fan", device)]
            self._client.transact(stamp, "shut_out", lines, 1000, "normal")

    def _done(self, kind, sent, **fields):
        self._record.note(kind, sent=sent, **fields)
        self._say(f"{kind}: done in {time.time() - sent:.1f} s")

    def _insist(self, method, path, body=lambda: None):
        limit = time.monotonic() + PATIENCE_S
        while True:
            payload = body()
            code, answer = self._api.call(self._node, method, path, payload)
            if code == 200:
                return answer
            if code not in (0, 409, 500, 503) or time.monotonic() > limit:
                raise Stuck(f"{method} {path} got {code} {answer}")
            self._node = (self._node + 1) % self._api.size
            time.sleep(0.2)
