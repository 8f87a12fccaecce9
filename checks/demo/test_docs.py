"""The examples of the README and the docs, as they are printed, but for their ports and /tmp."""

import collections
import functools
import itertools
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from by_hand import type_in
from campus import MOSQUITTO, ROOT, ROUSE, DemoCase, Program, until
from links import broken_links, pages_under
from ports import free_port

PAGES = [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("examples/*/README.md")]


def all_blocks(page):
    return re.findall(r"^```(\w*)\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def blocks(page, language="sh"):
    return [text for named, text in all_blocks(page) if named == language]


class Reader:
    """Types examples into a shell, in a folder that looks like a checkout."""

    def __init__(self, test, **environment):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        test.addCleanup(scratch.cleanup)
        self.test, self.folder = test, Path(scratch.name)
        for name in "rouse", "examples":
            (self.folder / name).symlink_to(ROOT / name)
        self.shells = itertools.count()
        self.ports = collections.defaultdict(lambda: str(free_port()))
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("ROUSE_")}
        self.environment |= {"PATH": f"{self.folder}:{os.environ['PATH']}", "no_proxy": "*", **environment}

    def start(self, page, words):
        """Starts the one example of the page that has these words."""
        (script,) = (text for text in blocks(page) if words in text)
        return self.type(script)

    def type(self, script):
        script = re.sub(r"\b(7[4-7]\d\d|1883)\b", lambda port: self.ports[port[0]], script)
        script = script.replace("/tmp/", f"{self.folder}/")
        shell = Program(self.folder / f"shell-{next(self.shells)}.out", ["sh", "-ec", script], cwd=self.folder, env=self.environment,
                        stdin=subprocess.PIPE, start_new_session=True)
        self.test.addCleanup(self.end, shell)
        return shell

    def follow(self, page, words, expected):
        shell = self.start(page, words)
        self.test.assertEqual(shell.process.wait(), 0, shell.text())
        self.test.assertRegex(shell.text(), expected)

    @staticmethod
    def end(shell):
        shell.process.stdin.close()
        try:
            os.killpg(shell.process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        shell.process.wait()


class WithTheDemoTest(DemoCase):
    def setUp(self):
        self.reader = Reader(self, ROUSE_SERVER=self.cluster[1], ROUSE_CREDENTIALS=self.cluster[3])

    def test_a_first_transaction(self):
        self.reader.follow("README.md", "rouse txn", r"(?s)committed.*fan is applied")
        self.reader.follow("docs/reference/command-line.md", "rouse put", r"(?s)committed.*fan is applied")
        self.reader.follow("docs/reference/api.md", "curl", '"outcome":"committed"')
        self.reader.follow("docs/guide/batteries.md", "rouse batteries", "purge:b01")

    def test_the_bridge(self):
        broker = Program(self.reader.folder / "broker.log", [MOSQUITTO, "-p", self.reader.ports["1883"]])
        self.addCleanup(broker.stop)
        broker.printed("running")
        shell = self.reader.start("docs/guide/mqtt.md", "rouse mqtt")
        self.assertEqual(shell.process.wait(), 0, shell.text())
        until("the answer", lambda: 'rouse/answers/m1 {"outcome":"committed"' in shell.text())

    def test_the_daily_work(self):
        shutil.copytree(self.told(r"^ +site +(\S+)"), self.reader.folder / "site")
        for (page, words), expected in {
            ("daily-work", "rouse plan"): r"(?s)Adds: 1 bag.*Version 2 is in force.*1 rule disabled for 8h",
            ("daily-work", "rouse history"): "purge:b01/c01/lab-1",
            ("backups", "rouse backup"): "Resumed b01, b02",
            ("backups", "rouse pause"): "Resumed b01",
            ("commissioning", "rouse replace"): "Install unit 2",
        }.items():
            self.reader.follow(f"docs/guide/{page}.md", words, expected)
        self.assertIn("purge:b01/c01/lab-1", (self.reader.folder / "history.csv").read_text())

    def test_an_inspection(self):
        self.reader.follow("docs/guide/records.md", "rouse audit", "why: filter change")
        self.reader.follow("docs/guide/records.md", "rouse trend", r"(?s)co2 +ppm +\d+.*fan +health +ok")
        self.reader.environment["TOKEN_FILE"] = self.told(r"token file +(\S+)")
        scrape = self.reader.type('curl -sf -H "Authorization: Bearer $(cat $TOKEN_FILE)" "${ROUSE_SERVER%%,*}/metrics/points"')
        scrape.printed(r'^rouse_point\{building="b01",device="b01/c01/lab-1/co2",point="ppm",role="sensor"\} \d+$')


class WithoutAClusterTest(unittest.TestCase):
    def test_scenarios_and_credentials(self):
        reader = Reader(self)
        reader.follow("examples/hospital/README.md", "rouse sim", '"act"')
        reader.follow("docs/reference/scenarios.md", "rouse sim", "served")
        shutil.copytree(ROOT / "examples/hospital/airlock/site", reader.folder / "site")
        reader.follow("docs/guide/security.md", "--coordinators 5", "5 coordinators")

    def test_nodes_by_hand(self):
        shell = Reader(self).start("docs/guide/running.md", "cluster.csv")
        shell.printed("running 6 devices")
        shell.process.stdin.write(b"h/lab-1/co2 ppm 1200\n")
        shell.process.stdin.flush()
        shell.printed(r'h/lab-1/fan \w+ \("speed", 80\)')

    def test_each_step_of_the_first_site_prints_what_the_page_shows(self):
        reader = Reader(self)
        shell = devices = None
        for language, text in all_blocks("docs/guide/first-site.md"):
            if language == "typed":
                devices.process.stdin.write(text.encode())
                devices.process.stdin.flush()
                shell = devices
            elif language == "text":
                for line in text.splitlines():
                    shell.printed(re.escape(line))
            elif text.startswith("rouse devices"):
                shell = devices = reader.type(text)
            else:
                shell = reader.type(text)
                self.assertEqual(shell.process.wait(), 0, shell.text())
        self.assertIn('act ("speed", 0)', devices.text())

    def test_each_step_of_the_bacnet_example_prints_what_the_page_shows(self):
        reader = Reader(self)
        (reader.folder / "examples").unlink()
        devices = shutil.copytree(ROOT / "examples/bacnet-fan", reader.folder / "examples/bacnet-fan") / "site/devices.csv"
        devices.write_text(devices.read_text().replace("7701", reader.ports["7701"]))
        self.walk(reader, "examples/bacnet-fan/README.md")

    def test_each_step_of_the_mqtt_example_prints_what_the_page_shows(self):
        self.walk(Reader(self), "examples/mqtt-valve/README.md")

    def walk(self, reader, page):
        shells = []
        for language, text in all_blocks(page):
            if language == "typed":
                type_in(shells[-1], text.strip())
            elif language == "text":
                for line in text.splitlines():
                    until(line, lambda: any(line in shell.text() for shell in shells))
            else:
                shells.append(reader.type(text))
                if "rouse devices" not in text:
                    self.assertEqual(shells[-1].process.wait(), 0, shells[-1].text())

    def test_every_class_that_is_named_with_its_package_exists(self):
        for page in PAGES:
            for name in re.findall(r"`(?:org\.rouse\.)?((?:[a-z]+\.)+[A-Z]\w+)`", page.read_text()):
                with self.subTest(page=page.name, name=name):
                    self.assertTrue(list(ROOT.glob(f"*/*/src/*/java/org/rouse/{name.replace('.', '/')}.java")))

    def test_every_whole_rule_is_well_formed(self):
        with tempfile.TemporaryDirectory() as site:
            Path(site, "rules").mkdir()
            examples = [text for page in PAGES for text in blocks(page, "") if re.search("^when$", text, re.M)]
            for number, text in enumerate(examples):
                Path(site, f"rules/{number}.rules").write_text(text)
            done = subprocess.run([ROUSE, "check", site, "--json"], capture_output=True, text=True)
        self.assertGreater(len(examples), 3)
        self.assertEqual([mistake for mistake in json.loads(done.stdout)["mistakes"] if "is missing" not in mistake], [])

    def test_every_command_that_is_named_exists_with_its_options(self):
        @functools.cache
        def usage(*command):
            return subprocess.run([ROUSE, *command, "--help"], capture_output=True, text=True).stdout

        for page in PAGES:
            lines = [line for text in blocks(page) for line in text.replace("\\\n", " ").splitlines()]
            for line in lines + re.findall(r"`([^`\n]+)`", page.read_text()):
                for command, rest in re.findall(r"(?:^|[(/]|&& )rouse ((?:token |member )?[a-z][a-z-]*)\b((?:(?!\) \./rouse )[^&|#])*)", line):
                    with self.subTest(page=page.name, line=line):
                        self.assertIn("rouse " + command, usage(*shlex.split(command)))
                        for option in re.findall(r" (--[a-z-]+)", rest):
                            self.assertRegex(usage(*shlex.split(command)), option + r"\b")

    def test_every_link_leads_somewhere(self):
        pages = pages_under(ROOT)
        self.assertLessEqual(set(PAGES), set(pages))
        self.assertEqual(broken_links(pages), [])

    def test_the_known_issues_are_those_whose_tests_are_expected_to_fail(self):
        sources = [source for source in ROOT.glob("*/*/src/test/**/*.java") if "known-bugs" not in source.parts]
        expected = {name for source in sources for name in re.findall(r'@KnownBug\(\s*name = "([^"]+)"', source.read_text())}
        expected |= set(re.findall(r"^[\w-]+", (ROOT / "checks/bugs/open.txt").read_text(), re.M))
        listed = re.findall(r"^\| \[([\w.-]+)]", (ROOT / "docs/reference/known-issues.md").read_text(), re.M)
        self.assertCountEqual(listed, expected)

    def test_the_index_of_the_journal_lists_every_entry(self):
        done = subprocess.run([ROOT / "journal/index", "--check"], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
