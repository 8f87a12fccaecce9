"""One `rouse` process, which can be signalled and started again."""

import os
import signal
import subprocess
import threading
import time

from .clocks import remove_leftovers


class Stuck(Exception):
    """The cluster did not reach a state that it must reach."""


def wait_until(what, condition, patience_s):
    limit = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > limit:
            raise Stuck(f"waited {patience_s} s for {what}")
        time.sleep(0.1)


class Node:
    def __init__(self, name, program, arguments, environment, folder, record):
        self.name, self.program = name, program
        self.output = folder / f"{name}.out"
        self.output.touch()
        self.is_serving, self.serving_since = False, None
        self.arguments, self._environment, self._record = arguments, environment, record
        self._process = None
        self._output_start = 0
        self._is_closed = False
        self._lock = threading.Lock()

    def start(self):
        with self._lock, open(self.output, "ab") as out, open(self.output.with_suffix(".err"), "ab") as err:
            if self._is_closed:
                raise Stuck(f"{self.name} is not started, as the run is over")
            self._output_start = out.tell()
            # In our own process group, a paused node could be hung up on when the shell that started us exits.
            self._process = subprocess.Popen(
                [self.program, *self.arguments], stdin=subprocess.PIPE, stdout=out, stderr=err, env=self._environment,
                bufsize=0, start_new_session=True,
            )
            os.set_blocking(self._process.stdin.fileno(), False)

    def is_started(self):
        return self._process is not None

    def has_printed(self, text):
        """Whether the present process has printed the text."""
        if self._process.poll() is not None:
            raise Stuck(f"{self.name} exited with {self._process.returncode}; see {self.output.with_suffix('.err')}")
        with open(self.output, "rb") as file:
            file.seek(self._output_start)
            return text.encode() in file.read()

    def type_line(self, line):
        """Returns False if the process is dead or its input is full."""
        with self._lock:
            try:
                return self._process is not None and bool(self._process.stdin.write(line.encode() + b"\n"))
            except (BrokenPipeError, ValueError):
                return False

    def pause(self):
        self.is_serving = False
        self._process.send_signal(signal.SIGSTOP)

    def freeze(self):
        """Pauses it, and waits until each of its threads has left the call that it was in."""
        self.pause()
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self._process.send_signal(signal.SIGCONT)
        self.is_serving = True

    def send(self, number):
        self.is_serving = False
        if self._process.poll() is not None:
            self._record.note("trouble", what=f"{self.name} exited by itself with {self._process.returncode}")
        self._process.send_signal(number)

    def exit_code(self, patience_s):
        """None if it still runs after so long."""
        try:
            return self._process.wait(patience_s)
        except subprocess.TimeoutExpired:
            return None

    def reap(self):
        if self.exit_code(30) is None:
            raise Stuck(f"{self.name} still runs 30 s after it was told to stop")
        with self._lock:
            self._tidy()
            self._process = None

    def close(self):
        with self._lock:
            self._is_closed = True
            if self._process is not None:
                if self.is_serving:
                    self.send(signal.SIGKILL)
                self._process.kill()
                self._process.wait()
                self._tidy()

    def _tidy(self):
        self._process.stdin.close()
        if "FAKETIME_TIMESTAMP_FILE" in self._environment:
            remove_leftovers(self._process.pid)
