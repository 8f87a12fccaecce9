"""The archive that `mvn package` made, on a Java runtime without a compiler, and not as root."""

import os
import shutil
import subprocess
import urllib.request

from browser import LOOPBACK
from campus import ROOT, DemoCase

NOBODY = 65534
TOOLS = ["sh", "dirname", "readlink", "cksum", "tr", "rm", "sleep", "ls", "mkdir", "mv"]


class ArchiveTest(DemoCase):
    @classmethod
    def install(cls):
        archives = list(ROOT.glob("cli/target/rouse-*.tar.gz"))
        if len(archives) != 1:
            raise AssertionError("build the archive first, with: mvn -B -DskipTests clean package")
        cls.scratch.chmod(0o755)
        cls.home = cls.scratch / "some where"
        path = cls.scratch / "bin"
        for folder in cls.home, path:
            folder.mkdir()
        subprocess.run(["tar", "-xzf", archives[0], "-C", cls.home, "--strip-components=1"], check=True)
        subprocess.run(["jlink", "--add-modules", "java.se,jdk.unsupported,jdk.crypto.ec,jdk.random",
                        "--output", cls.scratch / "jre"], check=True)
        (path / "java").symlink_to(cls.scratch / "jre/bin/java")
        (path / "rouse").symlink_to(cls.home / "rouse")
        for tool in TOOLS:
            (path / tool).symlink_to(shutil.which(tool))
        user = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}
        return str(path / "rouse"), {"env": {"PATH": str(path)}, "cwd": "/", **user}

    def test_it_runs_the_demo_and_serves_the_console(self):
        self.assertEqual(self.rouse("put", "b01/c01/lab-2/fan", '("speed", 50)')["outcome"], "committed")
        with LOOPBACK.open(urllib.request.Request(self.told(r"console +(\S+)"))) as page:
            self.assertIn(b"<title>Rouse</title>", page.read())

    def test_each_unit_names_only_options_that_its_command_has(self):
        units = sorted(self.home.glob("systemd/*.service"))
        self.assertEqual(len(units), 3)
        for unit in units:
            words = unit.read_text().split("ExecStart=")[1].split("$ROUSE_OPTIONS")[0].split()
            usage = subprocess.check_output([self.launcher, words[1], "--help"], text=True, **self.process_options)
            for option in (word for word in words if word.startswith("--")):
                self.assertIn(option + "=", usage)
