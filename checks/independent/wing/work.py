"""What happens in the wing. Each job goes on until `stop`, and leaves every device powered and in service."""

import itertools
import time

from drive.node import Stuck

from .site import BUTTON, DAMPERS, FAILING, FORGETFUL, NAME, PANEL, PUMP, SMOKE, VALVE, flush

PATIENCE_S = 120
LOOK_EVERY_S = 0.3
OFF_S = (5, 8)  # Long enough to be found silent.
OUT_OF_SERVICE_S = (1, 3)
FOR_GOOD_MS = 3_600_000
HOLDERS = (("client:a", "manual"), ("client:b", "comfort"))
START, STOP = ("put valve +", "then", "put pump +"), ("put pump -", "then", "put valve -")
SKID_SCRIPTS = (
    START, STOP, START, STOP, ("put pump +",), ("put pump -",), ("put valve +",), ("put valve -",),
    ("hold valve +", "then", "put pump +"), ("release valve",), ("release valve",),
)


class Work:
    def __init__(self, hardware, record, stop):
        self._hardware, self._record, self._stop = hardware, record, stop

    def _rounds(self, random, rest_s):
        while not self._stop.wait(random.uniform(*rest_s)):
            yield self._record.stamp()

    def blow(self, lab, random):
        """The airflow comes and goes by itself, often just as a proof is tested or its time runs out."""
        for sign, stamp in zip(itertools.cycle((1, -1)), self._rounds(random, (0, 0))):
            self._hardware.sense(f"{lab}/airflow", "flow", sign * stamp)
            self._stop.wait(random.choice((0.03, 0.15, 2) if sign > 0 else (0.1, 1.5, 4)) * random.uniform(0.5, 1.5))

    def call(self, lab, random):
        for stamp in self._rounds(random, (0.3, 4)):
            self._hardware.sense(f"{lab}/call", "press", stamp)

    def ask_with_proof(self, lab, client, random):
        """Now and then it stops the fan instead, which overtakes a wait."""
        for stamp in self._rounds(random, (0.2, 2.5)):
            lines = flush(lab, stamp, random.choice((300, 1000, 4000, 20_000)))
            client.transact(stamp, "flush", lines[:1] if random.random() < 0.2 else lines, 5000, "normal")
        stamp = self._record.stamp()
        _insist(client, self._record, flush(lab, stamp, 0)[:1], "normal")

    def trip(self, random):
        for point, stamp in zip(itertools.cycle(("trip", "clear", "clear")), self._rounds(random, (1.5, 4))):
            self._hardware.sense(PANEL, point, stamp)

    def command_dampers(self, client, random):
        for stamp in self._rounds(random, (0.1, 0.9)):
            owner, priority = random.choice(HOLDERS)
            bag = random.choice(("w/ward/damper-*",) * 4 + DAMPERS)
            release = f'release {bag} ("position") as {owner}'
            line = random.choice([
                f'put {bag} ("position", {stamp}) under holds', f'hold {bag} ("position", {stamp}) as {owner} under holds', release, release,
            ])
            is_able = random.random() < 0.85
            client.transact(stamp, "dampers", [line + " if able" * is_able], 5000 if is_able else 700, priority)

    def command_skid(self, client, random):
        """Every start is faster than the last, so none is a step toward safety. The last stop frees all that the interlock keeps back."""
        for stamp in self._rounds(random, (0.1, 0.9)):
            client.transact(stamp, "skid", [_skid_line(step, stamp) for step in random.choice(SKID_SCRIPTS)], random.choice((1000, 5000)), "manual")
        _insist(client, self._record, [_skid_line("put pump -", self._record.stamp())], "safety")

    def press_in_smoke(self, random):
        """It presses during smoke, as the smoke clears, in clear air, and just before more smoke."""
        for stamp in self._rounds(random, (0.5, 1.5)):
            for sign in (1, -1):
                self._hardware.sense(SMOKE, "level", sign * self._record.stamp())
                time.sleep(random.choice((0.02, 0.4, 1)))
                self._hardware.sense(BUTTON, "press", stamp if sign > 0 else self._record.stamp())
                time.sleep(random.choice((0.02, 0.4, 1)))

    def fail_devices(self, random):
        for device, _ in zip(itertools.cycle(FAILING), self._rounds(random, (0.5, 2))):
            self._hardware.kill(device, is_wiped=device == FORGETFUL)
            self._stop.wait(random.uniform(*OFF_S))
            self._hardware.revive(device)

    def take_out_of_service(self, api, random):
        """A device is put back by hand, or comes back when its time is up."""
        for stamp in self._rounds(random, (2, 5)):
            device, out_s, leave_out, by_hand = random.choice((*DAMPERS, VALVE)), random.uniform(*OUT_OF_SERVICE_S), *random.choices((True, False), k=2)
            for_ms, sent = FOR_GOOD_MS if by_hand else round(1000 * out_s), time.time()
            _order(api, f"out {stamp}", {"device": device, "for_ms": for_ms, "leave_out": leave_out, "why": f"repair {stamp}"}, random)
            answered = time.time()
            self._stop.wait(out_s)
            lasts_until = min(sent + for_ms / 1000, time.time())
            if not by_hand:
                self._stop.wait(1)
            _order(api, f"back {stamp}", {"device": device}, random)
            self._record.note("out of service", device=device, leave_out=leave_out, sent=sent, answered=answered, lasts_until=lasts_until)

    def watch_alarms(self, api, random):
        while not self._stop.wait(LOOK_EVERY_S):
            look(api, random.randrange(api.size), self._record)


def look(api, node, record):
    """Notes the wing's term and alarms, and returns its row of the status if it has a leader."""
    sent = time.time()
    code, status = api.call(node, "GET", "/v1/status")
    for row in status["buildings"] if code == 200 else ():
        if row["name"] == NAME and row["leader"]:
            record.note("look", sent=sent, term=row["term"], alarms=[[alarm["kind"], alarm["subject"], alarm["count"]] for alarm in row["alarms"]])
            return row
    return None


def _skid_line(step, stamp):
    if step == "then":
        return step
    verb, output, *sign = step.split()
    value = f", {int(sign[0] + str(stamp))}" if sign else ""
    return f'{verb} {PUMP} ("position"{value})' if output == "pump" else f'{verb} {VALVE} ("position"{value}){" under holds" * bool(sign)} if able'


def _insist(client, record, lines, priority):
    limit = time.monotonic() + PATIENCE_S
    while (answer := client.transact(record.stamp(), "last", lines, 5000, priority)).get("outcome") != "committed":
        if time.monotonic() > limit:
            raise Stuck(f"{lines} ended as {answer}")
        time.sleep(0.2)


def _order(api, name, body, random):
    """Its name keeps a try that a paused coordinator held back from undoing a later order."""
    limit = time.monotonic() + PATIENCE_S
    while (answer := api.call(random.randrange(api.size), "POST", "/v1/devices/out-of-service", body, {"Rouse-Order": name.replace(" ", "-")}))[0] != 200:
        if answer[0] not in (0, 500, 503) or time.monotonic() > limit:
            raise Stuck(f"the order {body} got {answer}")
        time.sleep(0.1)
