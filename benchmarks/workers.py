"""Finds the processes of a `rouse run`, in /proc."""

import pathlib


def read(path):
    try:
        return pathlib.Path(path).read_text(errors="replace")
    except OSError:
        return ""


def workers(runner_pid):
    """Yields each one's process id and kind."""
    for task in pathlib.Path(f"/proc/{runner_pid}/task").glob("*"):
        for pid in read(task / "children").split():
            words = read(f"/proc/{pid}/cmdline").split("\0")
            if len(words) > 2 and words[-3].endswith(".Worker"):
                yield pid, words[-2].rpartition("-")[0]
