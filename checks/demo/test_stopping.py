"""A coordinator whose disk or heap fails it stops, and has kept what it had vouched for."""

import os
import subprocess
from pathlib import Path
from unittest import mock

from by_hand import ClusterCase, kill
from campus import PATIENCE_S, until

SITE = {
    "gateways.csv": "gateway\nh/gw\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/lamp,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/lamp,level,actuator,number,0\n",
    "rules/notes.rules": "bag h/notes\n",
}


class StoppingTest(ClusterCase):
    def start_alone(self, **environment):
        self.write_site(SITE)
        self.issue(1)
        with mock.patch.dict(os.environ, environment):
            node = self.start_coordinator(1)
        self.rouse("apply", "site")
        self.rouse("put", "h/notes", "(1)")
        return node

    def test_after_a_failed_sync_it_answers_nothing_and_writes_its_log_afresh_at_the_next_start(self):
        library = self.folder / "failing_sync.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_sync.c")], check=True)
        node = self.start_alone(LD_PRELOAD=str(library))

        (self.folder / "hang-syncs").touch()
        until("a sync of the log to hang", (self.folder / "sync-hangs").exists)
        second = ("put", "h/notes", "(2)", "--key", "second")
        waiting = self.start("put", self.launcher, *second, "--patience", "8")
        self.assertNotIn("committed", self.run_rouse(*second, "--patience", "2").stdout)
        (self.folder / "fail-once").touch()
        self.assertEqual(node.process.wait(PATIENCE_S), 70)
        self.assertEqual(waiting.process.wait(PATIENCE_S), 1)
        self.assertNotIn("committed", waiting.text())
        self.assertIn("Input/output error", node.text())

        doubted = max(self.folder.glob("data/1/log-*"))
        with doubted.open() as before:
            node = self.start_coordinator(1)
            self.assertEqual(self.rouse(*second)["outcome"], "committed")
            self.assertEqual(os.fstat(before.fileno()).st_nlink, 0)
        kill(node)
        self.start_coordinator(1)
        self.assertEqual(self.tuples("h/notes"), [[1], [2]])

    def test_out_of_memory_it_ends_and_does_not_linger(self):
        """A site that a heap cannot hold is refused, so the heap is cut down after the site is stored."""
        node = self.start_alone(ROUSE_JAVA_OPTS="-Xmx5g")
        self.write_site({"rules/notes.rules": "bag h/notes\n" + "# padding\n" * 4_000_000})
        self.assertEqual(self.rouse("apply", "site")["version"], 2)
        kill(node)
        with mock.patch.dict(os.environ, ROUSE_JAVA_OPTS="-Xmx64m"):
            node = self.start_coordinator(1)
        self.assertEqual(self.tuples("h/notes"), [[1]])
        self.run_rouse("plan", "site")

        self.assertNotEqual(node.process.wait(PATIENCE_S), 0)
        self.assertIn("OutOfMemoryError", node.text())
        self.start_coordinator(1)
        self.assertEqual(self.tuples("h/notes"), [[1]])
