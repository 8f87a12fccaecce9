"""Ports for tests that run side by side, and that start their servers later or more than once."""

import fcntl
import os
import socket
import tempfile
from pathlib import Path

# Below those that the system hands to outgoing connections, and to servers that ask for any port.
PORTS = range(25000, 32768)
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
    raise RuntimeError(f"no port is free in {PORTS}")
