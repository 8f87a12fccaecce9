"""The archive that `mvn package` made, on a Java runtime without a compiler, and not as root."""

import os
import shutil
import subprocess

from campus import ROOT

NOBODY = 65534
TOOLS = ["sh", "dirname", "readlink", "cksum", "tr", "rm", "sleep", "ls", "mkdir", "mv"]


def unpack(scratch, home):
    """Gives a link to the launcher, and the options that start it as a user who has nothing else."""
    archives = list(ROOT.glob("tools/archive/target/rouse-*.tar.gz"))
    if len(archives) != 1:
        raise AssertionError("build the archive first, with: mvn -B -DskipTests clean package")
    scratch.chmod(0o755)
    path = scratch / "bin"
    for folder in home, path:
        folder.mkdir()
    subprocess.run(["tar", "-xzf", archives[0], "-C", home, "--strip-components=1"], check=True)
    subprocess.run(["jlink", "--add-modules", "java.se,jdk.unsupported,jdk.crypto.ec,jdk.random",
                    "--output", scratch / "jre"], check=True)
    (path / "java").symlink_to(scratch / "jre/bin/java")
    (path / "rouse").symlink_to(home / "rouse")
    for tool in TOOLS:
        (path / tool).symlink_to(shutil.which(tool))
    user = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}
    return str(path / "rouse"), {"env": {"PATH": str(path)}, "cwd": "/", **user}
