"""Carries the TCP connections that other nodes make to one coordinator, and can delay or hold back their bytes.

It is a process of its own. Its arguments are the coordinator's port and then one port to listen on for each caller.
Each line on standard input is JSON: `held` lists all [port, "in" or "out"] that are now held, and `delays` lists
[port, seconds]. It answers with a line.
Held bytes arrive when the cut ends, as they do when TCP resends them. While the coordinator refuses connections,
so does the relay, since nodes take that as a sign of a crash.
"""

import json
import selectors
import socket
import sys
import time
from collections import deque

POLL_S = 0.02
DELAY_STEP_S = 0.002


class Flow:
    """One direction of a connection."""

    def __init__(self, source, sink, way):
        self.source, self.sink, self.way = source, sink, way
        self.unsent = b""
        self.delayed = deque()  # (when it is due, bytes)
        self.back = None


class Relay:
    def __init__(self, target, ports):
        self._target, self._ports = target, ports
        self._selector = selectors.DefaultSelector()
        self._listeners, self._flows, self._held = [], set(), set()
        self._delays, self._delaying = {}, set()
        self._selector.register(sys.stdin, selectors.EVENT_READ)
        self._follow_target()

    def serve(self):
        while True:
            if not self._listeners:
                self._follow_target()
            for flow in list(self._delaying):
                self._carry(flow, 0)
            for key, events in self._selector.select(DELAY_STEP_S if self._delaying else None if self._listeners else POLL_S):
                if isinstance(key.data, Flow):
                    self._carry(key.data, events)
                elif key.data:
                    self._accept(key.fileobj, key.data)
                elif line := sys.stdin.readline():
                    orders = json.loads(line)
                    self._held, self._delays = {tuple(way) for way in orders["held"]}, dict(orders["delays"])
                    for flow in self._flows:
                        self._watch(flow)
                    print("done", flush=True)
                else:
                    return

    def _dial(self):
        """A connection to the coordinator, or None. The relay then listens or not, as the coordinator does."""
        try:
            callee = socket.create_connection(("127.0.0.1", self._target), timeout=POLL_S)
        except TimeoutError:  # It is paused, with a full backlog.
            return None
        except OSError:
            while self._listeners:
                self._selector.unregister(self._listeners[-1])
                self._listeners.pop().close()
            return None
        for port in self._ports[len(self._listeners) :]:
            self._listeners.append(socket.create_server(("127.0.0.1", port), backlog=512))
            self._selector.register(self._listeners[-1], selectors.EVENT_READ, port)
        return callee

    def _follow_target(self):
        if callee := self._dial():
            callee.close()

    def _accept(self, listener, port):
        if listener not in self._listeners:
            return
        caller, _ = listener.accept()
        if not (callee := self._dial()):
            caller.close()
            return
        inward, outward = Flow(caller, callee, (port, "in")), Flow(callee, caller, (port, "out"))
        inward.back, outward.back = outward, inward
        for flow in (inward, outward):
            flow.source.setblocking(False)
            flow.source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._flows.add(flow)
            self._watch(flow)

    def _carry(self, flow, events):
        if flow not in self._flows:
            return
        try:
            if events & selectors.EVENT_WRITE:
                self._send(flow.back, flow.back.unsent)
            if events & selectors.EVENT_READ and flow.way not in self._held and not flow.unsent:
                if not (data := flow.source.recv(65536)):
                    raise ConnectionError
                if (delay_s := self._delays.get(flow.way[0], 0)) or flow.delayed:
                    flow.delayed.append((time.monotonic() + delay_s, data))
                    self._delaying.add(flow)
                else:
                    self._send(flow, data)
            while flow.delayed and not flow.unsent and flow.delayed[0][0] <= time.monotonic():
                self._send(flow, flow.delayed.popleft()[1])
            if not flow.delayed:
                self._delaying.discard(flow)
        except OSError:
            if flow.way[1] == "out":
                self._follow_target()
            for each in (flow, flow.back):
                self._flows.remove(each)
                self._delaying.discard(each)
                self._watch(each)
                each.source.close()

    def _send(self, flow, data):
        was_stuck = bool(flow.unsent)
        try:
            flow.unsent = data[flow.sink.send(data) :]
        except BlockingIOError:
            flow.unsent = data
        if was_stuck != bool(flow.unsent):
            self._watch(flow)
            self._watch(flow.back)

    def _watch(self, flow):
        """Its source is read unless the flow is held or stuck, and written to while the flow back is stuck."""
        if flow.source in self._selector.get_map():
            self._selector.unregister(flow.source)
        events = 0 if flow.unsent or flow.way in self._held else selectors.EVENT_READ
        events |= selectors.EVENT_WRITE if flow.back.unsent else 0
        if events and flow in self._flows:
            self._selector.register(flow.source, events, flow)


if __name__ == "__main__":
    Relay(int(sys.argv[1]), list(map(int, sys.argv[2:]))).serve()
