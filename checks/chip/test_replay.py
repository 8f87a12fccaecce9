"""The image must repeat what the firmware does in the simulator. The traces are recorded afresh, from the same sources."""

import collections
import json
import os
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path

import full_device

ROOT = Path(__file__).resolve().parents[2]
IMAGE = ROOT / "target/chip/rouse.elf"
SET_TIMER, SEND, WRITE, ERASE, DRIVE = 16, 20, 23, 24, 25
QUESTIONS = range(26, 30)
# The first word of the table of Bouncy Castle's AES.
AES_TABLE = struct.pack("<I", 0xA56363C6)


def rouse(*arguments):
    # These runs are over before the optimising compiler could pay for itself.
    environment = {**os.environ, "ROUSE_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}
    return subprocess.run([ROOT / "rouse", *map(str, arguments)], capture_output=True, text=True, env=environment)


def conform(traces, image=IMAGE):
    done = rouse("conform", image, traces, "--json")
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout)


def records(trace):
    """The code and the end of each record but the answers, read as docs/reference/traces.md says."""
    at, is_answer = 0, False
    while at < len(trace):
        end = at + 2 + int.from_bytes(trace[at:at + 2], "big")
        if not is_answer:
            yield trace[at + 2], end
        at, is_answer = end, not is_answer and trace[at + 2] in QUESTIONS


class ReplayTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.traces = cls.folder / "traces"
        rouse("generate", "campus-peak", cls.folder / "peak", "--cells", 1, "--seconds", 200).check_returncode()
        rouse("generate", "hot-tuple", cls.folder / "hot").check_returncode()
        full_device.write(cls.folder / "full")
        runs = [("sim", cls.folder / name, "--out", cls.folder / f"{name}-record", "--traces", cls.traces / name)
                for name in ("peak", "hot", "full")]
        runs.append(("soak", "--seeds", 30, "--skip-rough", "--traces", cls.traces / "soak"))
        runs.append(("soak", "--seeds", 4, "--plant", "--traces", cls.traces / "plant"))
        for run in runs:
            # Whether the promises held is for other tests. A trace is as good either way.
            done = rouse(*run)
            assert done.returncode in (0, 1) and any(run[-1].rglob("*.trace")), done.stderr
        # Most of this scenario's devices do the same, and each would cost an emulator's start.
        for trace in sorted((cls.traces / "hot").iterdir(), key=lambda trace: trace.stat().st_size)[:-2]:
            trace.unlink()

    def test_the_image_repeats_100000_turns_within_its_budget(self):
        results = {}
        for folder in sorted(self.traces.iterdir()):
            code, results[folder.name] = conform(folder)
            print(folder.name, json.dumps(results[folder.name]["costs"]))
            self.assertEqual((code, results[folder.name]["differences"]), (0, []))

        self.assertGreaterEqual(sum(result["costs"]["turns"] for result in results.values()), 100_000)
        self.assertGreater(results["soak"]["costs"]["boots"] - results["soak"]["traces"], 100, "too few power cuts")
        codes = {code for trace in self.traces.rglob("*.trace") for code, _ in records(trace.read_bytes())}
        self.assertEqual(codes, {*range(9), *range(15, 30)}, "the traces must hold every kind of record")
        # It is a count, and the same on any machine.
        vote, = (work for work in results["peak"]["costs"]["instructions"] if work["work"] == "wake call to vote")
        self.assertLessEqual(vote["p99"], 60_000)

    def test_the_full_devices_were_full_when_their_power_failed(self):
        held, at_cuts = collections.Counter(), collections.defaultdict(list)
        for line in map(json.loads, (self.folder / "full-record/devices.jsonl").read_text().splitlines()):
            device, event = line["device"], line["event"]
            if event == "off":
                at_cuts[device].append(held[device])
            elif device == "b/locks":
                held[device] += (event == "lock") - (event == "unlock")
            elif line.get("tuple", ["level"])[0] != "level":
                held[device] += (event in ("add", "publish")) - (event in ("take", "expire"))

        # A tuple takes 12 of the 3,968 bytes that parts may fill, and an event 17 of 3,200. A lock and its put take about 70.
        self.assertGreater(12 * max(at_cuts["b/slots"]), 3968 - 200)
        self.assertGreater(17 * max(at_cuts["b/events"]), 3200 - 50)
        self.assertGreater(70 * max(at_cuts["b/locks"]), 3968 - 200)

    def test_one_changed_bit_in_a_trace_is_caught(self):
        planted = self.folder / "planted"
        planted.mkdir()
        traces = sorted((trace.read_bytes() for trace in self.traces.rglob("*.trace")), key=len)
        for code in SET_TIMER, SEND, WRITE, ERASE, DRIVE:
            changed, end = next((bytearray(trace), end) for trace in traces for found, end in records(trace) if found == code)
            changed[end - 1] ^= 1
            (planted / f"{code}.trace").write_bytes(changed)

        code, result = conform(planted)

        self.assertEqual(code, 1)
        self.assertEqual([" differs" in difference for difference in result["differences"]], [True] * 5)

    def test_one_changed_bit_in_the_image_is_caught(self):
        image = bytearray(IMAGE.read_bytes())
        image[image.index(AES_TABLE) + 100] ^= 1
        (self.folder / "planted.elf").write_bytes(image)

        code, result = conform(self.traces / "full", self.folder / "planted.elf")

        self.assertEqual(code, 1)
        self.assertEqual([" differs" in difference for difference in result["differences"]], [True] * 3)

    def test_an_empty_trace_or_another_file_for_the_image_does_not_pass(self):
        empty = self.folder / "empty.trace"
        empty.touch()

        self.assertEqual(conform(empty)[1]["differences"], [f"{empty}: the trace is empty"])
        self.assertIn("is not an image", rouse("conform", ROOT / "README.md", self.traces).stderr)
