"""Starts clusters of real processes, for the tests here and for the cases in checks/bugs."""

import signal
import socket
import subprocess
import threading
import time
from urllib.parse import quote

from ports import free_port


def within(seconds, condition, pause_s=0.1):
    """The condition's first true value in that time, or else its last value."""
    limit = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < limit:
        time.sleep(pause_s)
    return value


def write_tree(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def free_radio():
    return f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}"


def gateway_credentials(cell):
    return "credentials/gateways/" + quote(cell, safe="")


class Process(subprocess.Popen):
    """A child whose output is added to a log. With `on_line`, each line of its standard output goes there instead."""

    def __init__(self, command, log, on_line=None, **options):
        self.reader = threading.Thread(target=self._follow, args=(on_line,), daemon=True) if on_line else None
        with open(log, "ab") as out:
            super().__init__(command, stdout=subprocess.PIPE if on_line else out, stderr=out, **options)
        if self.reader:
            self.reader.start()

    def _follow(self, on_line):
        for line in self.stdout:
            on_line(line.decode(errors="replace"))

    def type(self, line):
        self.stdin.write(f"{line}\n".encode())
        self.stdin.flush()

    def end(self, how=signal.SIGKILL):
        """Returns once it has gone, and all that it printed has been read."""
        self.send_signal(how)
        self.wait()
        if self.reader:
            self.reader.join()


class Layout:
    """A cluster's ports and files, and the arguments that start its nodes from its folder. Coordinators count from 1."""

    def __init__(self, folder, coordinators=0):
        self.folder, self.apis, self.peers = folder, {}, {}
        self.grow(coordinators)

    def grow(self, coordinators):
        for number in range(len(self.apis) + 1, coordinators + 1):
            self.apis[number], self.peers[f"coordinator-{number}"] = free_port(), free_port()

    def write_cluster_file(self, name="cluster.csv", ports=None, sites=None):
        """`ports` and `sites` go by the coordinators' names. Without sites it has no such column, as in the first releases."""
        rows = [("coordinator", "address", "site")]
        rows += [(peer, f"127.0.0.1:{port}", (sites or {}).get(peer, "")) for peer, port in (ports or self.peers).items()]
        (self.folder / name).write_text("".join(",".join(row[:2] if sites is None else row) + "\n" for row in rows))

    def init(self):
        return ["init", "--site=site", f"--coordinators={len(self.apis)}",
                "--server=" + ",".join(f"http://127.0.0.1:{port}" for port in self.apis.values())]

    def coordinator(self, number, data, replicas=None, cluster="cluster.csv"):
        return ["coordinator", f"--credentials=credentials/coordinator-{number}", f"--data={data}", f"--cluster={cluster}",
                *([f"--replicas={replicas}"] if replicas else []), f"--api=127.0.0.1:{self.apis[number]}"]

    def gateway(self, radio, *credentials, cluster="cluster.csv"):
        """It serves every cell unless it is given some credentials."""
        folders = credentials or sorted(f"credentials/gateways/{each.name}" for each in (self.folder / "credentials/gateways").iterdir())
        return ["gateway", "--credentials", *folders, f"--cluster={cluster}", f"--radio={radio}"]

    def devices(self, radio, flash="flash"):
        return ["devices", "site", f"--data={flash}", f"--radio={radio}", "--show"]
