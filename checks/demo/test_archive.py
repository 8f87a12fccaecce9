"""The demo, from the archive."""

import urllib.request

from archive import unpack
from browser import LOOPBACK
from campus import DemoCase


class ArchiveTest(DemoCase):
    @classmethod
    def install(cls):
        return unpack(cls.scratch, cls.scratch / "some where")

    def test_it_runs_the_demo_and_serves_the_console(self):
        self.assertEqual(self.rouse("put", "b01/c01/lab-2/fan", '("speed", 50)')["outcome"], "committed")
        with LOOPBACK.open(urllib.request.Request(self.told(r"console +(\S+)"))) as page:
            self.assertIn(b"<title>Rouse</title>", page.read())
