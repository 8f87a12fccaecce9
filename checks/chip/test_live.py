"""The chips' demo, as a person runs it: over two hops that each lose 15%, while the chips' power is cut.

No test here has a time limit but PATIENCE_S, so a busy machine only makes it slower.
"""

import collections
import itertools
import json
import random
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "checks/demo"))
from ports import free_port

LAB = "east/floor-1/lab-1/"
PURGE = {"fan": ("speed", 80), "damper-a": ("position", 100), "damper-b": ("position", 100)}
PATIENCE_S = 240
LEAST_ROUNDS, MOST_ROUNDS = 16, 80
CUTS = {"at a random moment", "with a lock", "in a write", "in an erase"}


class Demo:
    def __init__(self):
        ports = [free_port(), free_port(), free_port(socket.SOCK_DGRAM)]
        self.process = subprocess.Popen(
            [ROOT / "radio/chip/demo", *map(str, ports)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, bufsize=1)
        self.lines, self.typing = [], threading.Lock()
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        with self.process.stdout as lines:
            for line in lines:
                self.lines.append(line.strip())

    def connect(self):
        self.server, credentials = self.until(
            "the demo to start", lambda: re.search(r"ROUSE_SERVER=(\S+) ROUSE_CREDENTIALS=(\S+)", "\n".join(self.lines))).groups()
        self.token = Path(credentials, "token").read_text().strip()

    def close(self):
        self.process.terminate()
        self.process.wait()
        self.process.stdin.close()

    def type(self, line):
        with self.typing:
            self.process.stdin.write(line + "\n")

    def until(self, what, condition):
        end = time.monotonic() + PATIENCE_S
        while not (found := condition()):
            if self.process.poll() is not None or time.monotonic() > end:
                raise AssertionError(f"gave up waiting for {what}, after:\n" + "\n".join(self.lines[-40:]))
            time.sleep(0.05)
        return found

    def ask(self, path, body=None):
        request = urllib.request.Request(f"{self.server}/v1/{path}", body, {"Authorization": "Bearer " + self.token})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def acts(self):
        """Each (device, value) that a chip has driven, in order."""
        found = (re.fullmatch(LAB + r'(\S+) act \("\w+", (\d+)\)', line) for line in list(self.lines))
        return [(act[1], int(act[2])) for act in found if act]

    def cuts(self):
        found = collections.Counter()
        for line in list(self.lines):
            if off := re.fullmatch(LAB + r"\S+ off (.*)", line):
                found[off[1]] += 1
        return found


class LiveTest(unittest.TestCase):
    def test_chips_drive_exactly_what_commits_through_loss_and_power_cuts(self):
        demo = Demo()
        self.addCleanup(demo.close)
        demo.connect()
        seed = random.randrange(1 << 32)
        print("seed", seed, flush=True)
        chance, keys, expected = random.Random(seed), itertools.count(), []

        def cut():
            chip = LAB + chance.choice(["co2", *PURGE])
            demo.type(f"cut {chip} " + chance.choice(["lock", f"word {chance.randint(1, 12)}"]))
            threading.Timer(chance.uniform(0, 0.15), demo.type, [f"cut {LAB}{chance.choice(['co2', *PURGE])}"]).start()

        def commit(value):
            """Each try has a value of its own, so one that is driven after it aborted would show."""
            lines = "\n".join(f'put {LAB}{device} ("{point}", {value})' for device, (point, _) in PURGE.items())
            path = f"transactions?key=k{next(keys)}"
            return demo.until("an outcome", lambda: demo.ask(path, lines.encode()).get("outcome")) == "committed"

        def await_acts(values):
            expected.append(values)
            demo.until(f"acts of {values}", lambda: len(demo.acts()) >= len(PURGE) * len(expected))
            self.assertCountEqual(demo.acts()[len(PURGE) * (len(expected) - 1):], values.items())

        def show(hundreds):
            air[0] = hundreds
            demo.until(f"{hundreds}00 ppm", lambda: re.search(rf'"ppm", {hundreds}\d\d]', json.dumps(demo.ask(f"bags/{LAB}co2"))))

        def breathe():
            """A restless reading fills the sensor's flash, so that it must take checkpoints and erase pages."""
            for step in itertools.count():
                if over.wait(0.03):
                    return
                demo.type(f"{LAB}co2 ppm {air[0] * 100 + step % 100}")

        air, over = [4], threading.Event()
        breathing = threading.Thread(target=breathe)
        breathing.start()
        self.addCleanup(breathing.join)
        self.addCleanup(over.set)
        values = itertools.cycle(range(1, 80))
        for round_ in range(MOST_ROUNDS):
            if round_ >= LEAST_ROUNDS and CUTS <= demo.cuts().keys():
                break
            # Another cut can come while this one is tearing its page, and is then all that shows.
            if round_ % LEAST_ROUNDS == 0 and "in an erase" not in demo.cuts():
                demo.type(f"cut {LAB}co2 slice {chance.randint(1, 85)}")
            show(4)
            cut()
            value = demo.until("a commit", lambda: commit(tried := next(values)) and tried)
            await_acts(dict.fromkeys(PURGE, value))
            cut()
            show(12)
            await_acts({device: value for device, (_, value) in PURGE.items()})
            self.assertEqual(demo.acts()[-len(PURGE)], ("fan", 80), "the dampers must wait for the fan")

        # A last boot of each chip, and a last commit behind it, would bring out any act that is still to come twice.
        for device in PURGE:
            demo.type(f"cut {LAB}{device}")
        await_acts(dict.fromkeys(PURGE, demo.until("a commit", lambda: commit(tried := next(values)) and tried)))
        self.assertEqual(demo.cuts().keys(), CUTS)
        print(f"{len(expected)} commits of three chips each, through these power cuts: {dict(demo.cuts())}")

    def test_a_chip_with_a_stuck_random_source_refuses_to_start(self):
        with tempfile.TemporaryDirectory() as folder:
            def rouse(*arguments):
                return subprocess.run(
                    [ROOT / "rouse", *arguments], cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S)

            lab = ROOT / "radio/chip/lab"
            rouse("init", "--site", lab / "site", "--coordinators", "1").check_returncode()
            chips = rouse("chips", ROOT / "target/chip/rouse.elf", lab, "--data", "flash", "--random-source", "/dev/zero",
                          "--radio", f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}")
        self.assertEqual(chips.returncode, 1)
        self.assertIn("the random source is broken", chips.stderr)
