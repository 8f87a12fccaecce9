"""The life of one case, which is a process of its own: its options, folder, child processes, waits and verdict."""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

from launcher import Process, within, write_tree

from .ending import Ending

ROOT = Path(__file__).resolve().parents[3]
ROUSE = os.environ.get("ROUSE_LAUNCHER") or str(ROOT / "rouse")
CONTROL = "--control" in sys.argv
FOLDER = Path(tempfile.mkdtemp(prefix="rouse-case-"))
BEGAN = time.time()
children = []
warms_up = False


@atexit.register
def clean_up():
    for child in children:
        child.kill()
        child.wait()
    if kept := os.environ.get("ROUSE_CASE_LOGS"):
        for log in FOLDER.glob("*.log"):
            shutil.copy(log, kept)
    shutil.rmtree(FOLDER, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: need(False, "the case was stopped"))


def variant(name):
    """Whether this run is of that variant. The runner finds these calls, and runs each variant as a case of its own."""
    return f"--{name}" in sys.argv


def environment(heap_mib):
    """The environment for Rouse's programs, with small JVMs, since many cases run side by side."""
    return {name: value for name, value in os.environ.items() if not name.startswith("ROUSE_")} | {
        "ROUSE_JAVA_OPTS": f"-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmx{heap_mib}m -Drouse.skip-warm-up={not warms_up}"}


def keep_warm_up():
    """For a case that loads a coordinator, before it makes its cluster. The others leave out the warm-up, to start sooner."""
    global warms_up
    warms_up = True


def launch(*command, **options):
    """Starts a process in the case's folder. It is killed when the case ends."""
    children.append(subprocess.Popen(command, cwd=FOLDER, **options))
    return children[-1]


def spawn(name, command, env, on_line=None):
    """As `launch`, for a process that is typed to, and that has a log of that name."""
    children.append(Process(command, FOLDER / f"{name}.log", on_line, cwd=FOLDER, env=env, stdin=subprocess.PIPE))
    return children[-1]


def write_files(files, folder):
    write_tree(FOLDER / folder, files)


def say(text):
    print(f"[{time.time() - BEGAN:5.1f}] {text}", flush=True)


def end(ending, text):
    print(text, flush=True)
    sys.exit(int(ending))


def verdict(good, expected, got):
    end(Ending.PASSES if good else Ending.SHOWS_BUG, f"expected: {expected}\ngot: {got}")


def need(good, what):
    if not good:
        end(Ending.BROKEN, f"the set-up failed: {what}")


def staged(good, what):
    """Ends the case without a verdict if its fault missed the moment that it was aimed at. The runner starts it afresh."""
    if not good:
        end(Ending.MISSED_TRIGGER, f"the trigger missed: {what}")


def skip_unless(good, why):
    if not good:
        end(Ending.SKIPPED, why)


def installed(program):
    path = shutil.which(program) or shutil.which(program, path="/usr/sbin:/usr/local/sbin")
    skip_unless(path, f"{program} is not installed")
    return path


def until(what, condition, seconds=120):
    value = within(seconds, condition)
    need(value, f"waited {seconds} s for {what}")
    return value


def sleep_until(instant):
    time.sleep(max(0, instant - time.time()))


def moment(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
