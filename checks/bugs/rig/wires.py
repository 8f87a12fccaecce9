"""TCP links on loopback that a case can stall, reset or tamper with."""

import socket
import threading
from contextlib import suppress

from ports import free_port


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def hang_up(*ends):
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class Wire:
    """Carries the connections to `port` on to the target port. Subclasses change `carry`."""

    def __init__(self, target):
        self.target, self.port, self.ends, self.flows = target, free_port(), set(), threading.Event()
        self.url = f"http://127.0.0.1:{self.port}"
        self.flows.set()
        threading.Thread(target=self._accept, args=(socket.create_server(("127.0.0.1", self.port)),), daemon=True).start()

    def stall(self, stalled):
        self.flows.clear() if stalled else self.flows.set()

    def reset(self):
        hang_up(*self.ends)

    def carry(self, data, sink, is_request):
        self.flows.wait()
        sink.sendall(data)

    def _accept(self, listener):
        while True:
            threading.Thread(target=self._connect, args=(listener.accept()[0],), daemon=True).start()

    def _connect(self, near):
        with suppress(OSError), near, socket.create_connection(("127.0.0.1", self.target)) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.ends.update((near, far))
            answers = threading.Thread(target=self._pump, args=(far, near, False), daemon=True)
            answers.start()
            self._pump(near, far, True)
            answers.join()
            self.ends.difference_update((near, far))

    def _pump(self, source, sink, is_request):
        try:
            while data := source.recv(65536):
                self.carry(data, sink, is_request)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            hang_up(source, sink)
