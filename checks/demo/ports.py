"""Ports for tests that run side by side, and that start their servers later or more than once."""

import fcntl
import os
import socket
import tempfile
from pathlib import Path

# The system hands these to outgoing connections, and to servers that ask for any port. They come last.
LOW, HIGH = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
# Those below 10000 come first, since `rouse demo` and the independent check draw theirs from above, without these claims.
PORTS = sorted([*range(8200, 10000), *range(25000, 65536), *range(10000, 25000)], key=lambda port: LOW <= port <= HIGH)
CLAIMS = os.open(Path(tempfile.gettempdir()) / f"rouse-check-ports-{os.getuid()}", os.O_CREAT | os.O_WRONLY, 0o600)
untried = iter(PORTS)


def free_port(kind=socket.SOCK_STREAM):
    """No other test gets it while this process lives, since it holds a lock on that byte of a shared file."""
    for port in untried:
        try:
            fcntl.lockf(CLAIMS, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            with socket.socket(type=kind) as probe:
                probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return port
    raise RuntimeError("no port is free")
