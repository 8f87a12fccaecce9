"""What every drill needs: a patient client, and a way to put what it got on record beside what it may get."""

import time
from urllib.parse import urlencode

from drive.node import Stuck, wait_until

PATIENCE_S = 90
SILENCE_S = 30
NO_ANSWER_YET = (0, 202, 429, 500, 503)
BAD_LUCK = ("failover", "deadline", "unreachable", "overload")


class Desk:
    def __init__(self, cluster, faults, campus, record, random):
        self.cluster, self.faults, self.annex, self.record, self.random = cluster, faults, campus.annex, record, random
        self._campus = campus
        self._api = cluster.api(SILENCE_S)

    def expect(self, promise, what, got, *allowed):
        self.record.note("case", promise=promise, what=what, got=got, allowed=list(allowed))

    def expect_within(self, seconds, promise, what, observe, *allowed):
        limit = time.monotonic() + seconds
        while (got := observe()) not in allowed and time.monotonic() < limit:
            time.sleep(0.2)
        self.expect(promise, f"within {seconds} s, {what}", got, *allowed)

    def ask(self, method, path, body=None, api=None):
        """Asks coordinators at random until one answers."""
        api, limit = api or self._api, time.monotonic() + PATIENCE_S
        while time.monotonic() < limit:
            node = self.random.choice([n for n, node in enumerate(self.cluster.coordinators) if node.is_serving] or [0])
            code, answer = api.call(node, method, path, body)
            if code not in NO_ANSWER_YET:
                return code, answer
            time.sleep(0.1)
        raise Stuck(f"{method} {path[:200]} got only {code} {answer} in {PATIENCE_S} s")

    def must(self, method, path, body=None):
        code, answer = self.ask(method, path, body)
        if code not in (200, 201):
            raise Stuck(f"{method} {path} got {code} {answer}")
        return answer

    def request(self, *lines, **fields):
        return {"key": f"drill {self.record.stamp()}", "lines": "\n".join(lines), "deadline_ms": 1000, **fields}

    def send(self, request, api=None):
        """The answer, with its status or its outcome and reason in one word, such as `aborted:nok` or `400`."""
        code, answer = self.ask("POST", "/v1/transactions", request, api)
        return {**answer, "end": ":".join(filter(None, (answer["outcome"], answer["reason"]))) if code == 200 else str(code)}

    def run(self, *lines, api=None, **fields):
        """Tries under new keys until no fault stands in the way."""
        limit = time.monotonic() + PATIENCE_S
        while (answer := self.send(self.request(*lines, **fields), api)).get("reason") in BAD_LUCK and time.monotonic() < limit:
            time.sleep(0.1)
        return answer

    def commit(self, *lines, **fields):
        answer = self.run(*lines, **{"deadline_ms": 5000, **fields})
        if answer["end"] != "committed":
            raise Stuck(f"{lines} ended as {answer}")
        return answer

    def again(self, answer):
        return self.must("GET", f"/v1/transactions?{urlencode({'key': answer['key'], 'building': answer['txn'].partition('.')[0]})}")

    def parts(self, answer):
        """How the parts of a commit stand now."""
        return [part["state"] for part in self.again(answer)["parts"]]

    def carry_out(self, *lines, **fields):
        """Commits, and returns the answer once no part is open."""
        answer = self.commit(*lines, **fields)
        wait_until(f"the parts of {lines}", lambda: not {"pending", "overdue"} & set(self.parts(answer)), PATIENCE_S)
        return self.again(answer)

    def resets(self, *devices, api=None):
        """The first lines of a request that may move these devices, whatever has latched them."""
        rows = self.ask("GET", "/v1/latches?limit=1000", api=api)[1]["rows"] if self.cluster.latches else []
        return [f"resets {txn}" for txn in sorted({row["txn"] for row in rows if row["device"] in devices})]

    def tuples(self, bag, pattern=None):
        return [entry["tuple"] for entry in self.must("GET", f"/v1/bags/{bag}?{urlencode({'pattern': pattern} if pattern else {})}")["entries"]]

    def tally(self, name):
        return dict(self.tuples("x/tally"))[name]

    def health(self, device):
        return dict(self.tuples("x/health")).get(device)

    def building(self, name="x"):
        """Its row of the status, once it has a leader."""
        rows = []

        def is_led():
            rows[:] = (row for row in (self.cluster.status() or {}).get("buildings", []) if row["name"] == name and row["leader"])
            return rows

        wait_until(f"a leader of {name}", is_led, PATIENCE_S)
        return rows[0]

    def alarms(self, kind, building="x"):
        return sorted(alarm["subject"] for alarm in self.building(building)["alarms"] if alarm["kind"] == kind)

    def alarms_about(self, words, building="x"):
        """Those whose subject or text has the words."""
        return [alarm for alarm in self.building(building)["alarms"] if words in f"{alarm['subject']} {alarm['text']}"]

    def leader(self, building="x"):
        name = self.building(building)["leader"]
        return next(node for node in self.cluster.coordinators if node.name == name)

    def fail_over(self, building="x"):
        self.faults.kill_and_rejoin(self.leader(building))

    def files(self):
        """The annex as it now is, with the rules of the main load as they are in force."""
        version = self.must("GET", "/v1/site/versions")["versions"][-1]["version"]
        rules = self.must("GET", f"/v1/site/versions/{version}")["files"]["rules/campus.rules"]
        return {**self._campus.files(0), "rules/campus.rules": rules}

    def apply(self, **consent):
        self.must("PUT", "/v1/site", {"files": self.files(), "why": "a drill", **consent})

    def resume(self, building):
        limit = time.monotonic() + PATIENCE_S
        while time.monotonic() < limit:
            paused = self.must("POST", "/v1/compare", {"building": building})["paused"]
            if not paused:
                return
            if not paused[0]["waiting"]:
                self.ask("POST", "/v1/resume", {"building": building, "epoch": paused[0]["epoch"]})
            time.sleep(0.2)
        raise Stuck(f"{building} could not be resumed: {paused}")
