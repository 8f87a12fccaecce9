#!/usr/bin/env python3
"""Runs files of unittest's tests side by side, and prints each test's wall and processor time.

Each test is a process of its own, but for those of a class that share a cluster or a browser. One runs for every four
cores, and more while cores are idle.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from sharing import Headroom, processor_seconds

CORES = len(os.sched_getaffinity(0))


def tests_in(suite):
    for each in suite:
        yield from tests_in(each) if isinstance(each, unittest.TestSuite) else [each]


def parts_of(file):
    """The names that together run what `python3 -m unittest FILE` does."""
    sys.path.insert(0, str(file.parent))
    loader = unittest.TestLoader()
    tests = list(tests_in(loader.loadTestsFromName(file.stem)))
    if loader.errors or not tests:
        sys.exit("\n".join([f"{file} gives no tests to run", *loader.errors]))
    return dict.fromkeys(test.id().rpartition(".")[0] if shares_a_set_up(test) else test.id() for test in tests)


def shares_a_set_up(test):
    return test.setUpClass.__func__ is not unittest.TestCase.setUpClass.__func__


def passes(folder, name):
    began = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen([sys.executable, "-m", "unittest", name], cwd=folder, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        cost = processor_seconds(process)
        output.seek(0)
        result = "FAILED" if process.returncode else "passed"
        print(f"{result:8}{name} ({time.monotonic() - began:.0f} s, {cost:.0f} s of processor)\n{output.read()}\n", end="", flush=True)
    return process.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=lambda name: Path(name).resolve(), help="they start in this order, and each runs once")
    options, headroom = parser.parse_args(), Headroom(least=(CORES + 3) // 4, most=CORES)
    parts = [(file.parent, name) for file in dict.fromkeys(options.files) for name in parts_of(file)]
    with ThreadPoolExecutor(CORES) as pool:
        results = [headroom.admit(lambda: pool.submit(passes, *part)) for part in parts]
    failed = [name for (_, name), passed in zip(parts, results) if not passed.result()]
    print(f"{len(parts) - len(failed)} passed, {len(failed)} failed", *failed, sep="\n    ")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
