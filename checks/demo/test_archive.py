"""The demo, from the archive."""

import json
import shutil
import subprocess
import urllib.request

from archive import unpack
from browser import LOOPBACK
from campus import DemoCase
from links import broken_links, pages_under


class ArchiveTest(DemoCase):
    @classmethod
    def install(cls):
        return unpack(cls.scratch, cls.scratch / "some where")

    def test_the_archive_runs_the_demo_and_serves_the_console(self):
        self.assertEqual(self.rouse("put", "b01/c01/lab-2/fan", '("speed", 50)')["outcome"], "committed")
        with LOOPBACK.open(urllib.request.Request(self.told(r"console +(\S+)"))) as page:
            self.assertIn(b"<title>Rouse</title>", page.read())

    def test_every_link_in_the_archive_leads_somewhere(self):
        home = self.scratch / "some where"
        pages = pages_under(home)
        self.assertIn(home / "docs/guide/install.md", pages)
        self.assertEqual(broken_links(pages), [])

    def test_a_site_in_service_needs_none_of_the_test_benchs_jars(self):
        bare = self.scratch / "bare"
        shutil.copytree(self.scratch / "some where", bare)
        shutil.rmtree(bare / "lib/testbench")

        def run(*words):
            return subprocess.run([bare / "rouse", *words], capture_output=True, text=True, **self.process_options)

        usage = run("help")
        self.assertRegex(usage.stdout, r"(?s)^(?!.* demo ).* coordinator .* gateway ", usage.stderr)
        self.assertTrue(json.loads(run("status", "--json", *self.cluster).stdout)["buildings"])
