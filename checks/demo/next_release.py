"""A stand-in for the release after this one: today's jars, with a higher cluster version that brought one of the fields."""

import re
import shutil
import subprocess
import zipfile
from pathlib import Path

from campus import ROOT

RESOURCES = "org/rouse/messages/"


def next_release(running, folder, new_field):
    """Takes the jars of a running node, and returns the launcher."""
    words = Path(f"/proc/{running.process.pid}/cmdline").read_text().split("\0")
    jars = Path(words[words.index("-cp") + 1]).parent
    for part in "sources", "classes", "lib":
        (folder / part).mkdir(parents=True)

    # The compiler copies the constant into every class that uses it.
    for source in ROOT.glob("*/*/src/main/java/**/*.java"):
        if not source.is_relative_to(ROOT / "testbench") and re.search(r"NEWEST_VERSION", text := source.read_text()):
            (folder / "sources" / source.name).write_text(text.replace("NEWEST_VERSION = ", "NEWEST_VERSION = 1 + "))
    subprocess.run(["javac", "-nowarn", "-proc:none", "-cp", f"{jars}/*", "-d", folder / "classes", *(folder / "sources").iterdir()],
                   check=True)
    changed = {str(file.relative_to(folder / "classes")): file.read_bytes() for file in (folder / "classes").rglob("*.class")}

    fields = (ROOT / "plumbing/messages/src/main/resources" / RESOURCES / "logged-fields.txt").read_text()
    newest = int(re.search(r"NEWEST_VERSION = 1 \+ (\d+)", (folder / "sources/Release.java").read_text())[1])
    changed[RESOURCES + "logged-fields.txt"] = re.sub(rf"\d+(?= {re.escape(new_field)} )", str(newest + 1), fields)
    changed[RESOURCES + "release.txt"] = "next"

    for jar in jars.glob("*.jar"):
        with zipfile.ZipFile(jar) as old:
            if changed.keys().isdisjoint(old.namelist()):
                (folder / "lib" / jar.name).symlink_to(jar)
                continue
            with zipfile.ZipFile(folder / "lib" / jar.name, "w") as new:
                for name in old.namelist():
                    new.writestr(name, changed.get(name) or old.read(name))
    return shutil.copy(ROOT / "rouse", folder)
