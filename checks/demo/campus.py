"""A real demo for a class of tests to use."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from launcher import Process, within

ROOT = Path(__file__).resolve().parents[2]
ROUSE = str(ROOT / "rouse")
# So that no check passes over an internal error that a coordinator has contained.
os.environ["ROUSE_STOP_ON_ERROR"] = "1"
MOSQUITTO = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin") or "mosquitto"
PATIENCE_S = 120


class NeverCame(AssertionError):
    pass


def until(what, probe):
    if found := within(PATIENCE_S, probe, pause_s=0.02):
        return found
    raise NeverCame(f"waited {PATIENCE_S} s for {what}")


class Program:
    """A child process whose output goes to a file."""

    def __init__(self, log, command, **options):
        self.log = log
        log.write_text("")
        self.process = Process(command, log, **options)

    def printed(self, pattern):
        def probe():
            ended = self.process.poll() is not None
            found = re.search(pattern, self.text(), re.MULTILINE)
            if ended and not found:
                raise AssertionError(f"{self.process.args[0]} ended without {pattern!r}:\n{self.text()}")
            return found
        return until(f"{pattern!r} in {self.log.name}", probe)

    def text(self):
        return self.log.read_text(errors="replace")

    def stop(self):
        self.process.end(signal.SIGTERM)


class DemoCase(unittest.TestCase):
    demo_options = ()

    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        cls.addClassCleanup(scratch.cleanup)
        cls.scratch = Path(scratch.name)
        cls.launcher, cls.process_options = cls.install()
        cls.demo = Program(cls.scratch / "demo.log", [cls.launcher, "demo", "--seconds", "900", *cls.demo_options], **cls.process_options)
        cls.addClassCleanup(cls.demo.stop)
        cls.demo.printed("COMMITS purge")
        cls.cluster = ["--server", cls.told(r"ROUSE_SERVER=(\S+)"), "--credentials", cls.told(r"ROUSE_CREDENTIALS=(\S+)")]

    @classmethod
    def install(cls):
        """The launcher, and how to start it."""
        subprocess.run([ROUSE, "--version"], stdout=subprocess.DEVNULL, check=True)
        return ROUSE, {}

    @classmethod
    def told(cls, pattern):
        return cls.demo.printed(pattern)[1]

    def rouse(self, *arguments):
        done = subprocess.run([self.launcher, *arguments, *self.cluster, "--json", "--patience", "30"],
                              capture_output=True, text=True, **self.process_options)
        self.assertEqual(done.returncode, 0, done.stderr)
        return json.loads(done.stdout)
