"""Mosquitto on loopback, and a small MQTT 3.1.1 client."""

import json
import socket
import struct
import threading

from ports import free_port

from .case import FOLDER, installed, launch, until, write_files
from .wires import hang_up, listens

PORT = free_port()
BROKER = f"mqtt://127.0.0.1:{PORT}"


def start_broker():
    write_files({"mosquitto.conf": f"listener {PORT} 127.0.0.1\nallow_anonymous true\nset_tcp_nodelay true\nlog_type subscribe\n"}, ".")
    with open(FOLDER / "broker.log", "a") as log:
        launch(installed("mosquitto"), "-c", "mosquitto.conf", stderr=log)
    until("the broker", lambda: listens(PORT))


def subscriptions(topic):
    """How often the broker has been asked for this topic. A client that has only connected still misses its messages."""
    return (FOLDER / "broker.log").read_text().count(f" {topic}\n")


def retained():
    """The messages under rouse/ that a new subscriber is given, by topic. Its own message comes after them."""
    subscriber = Client("newcomer", "rouse/#", "last")
    subscriber.publish("last", "")
    until("the retained messages", lambda: ("last", "") in subscriber.seen)
    hang_up(subscriber.link)
    return dict(subscriber.seen)


def text(string):
    return struct.pack(">H", len(string.encode())) + string.encode()


class Client:
    def __init__(self, name, *filters, on=None):
        self.link, self.lock, self.seen, self.on = socket.create_connection(("127.0.0.1", PORT)), threading.Lock(), [], on
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.link.makefile("rb")
        self.send(0x10, text("MQTT") + b"\4\2\0\0" + text(name))
        self.packet()
        if filters:
            self.send(0x82, b"\0\1" + b"".join(text(each) + b"\0" for each in filters))
            self.packet()
        threading.Thread(target=self.listen, daemon=True).start()

    def send(self, kind, body):
        size, length = len(body), b""
        while size > 127:
            size, length = size >> 7, length + bytes([size & 127 | 128])
        with self.lock:
            self.link.sendall(bytes([kind]) + length + bytes([size]) + body)

    def packet(self):
        kind, size, shift = self.file.read(1)[0], 0, 0
        while True:
            byte = self.file.read(1)[0]
            size, shift = size | (byte & 127) << shift, shift + 7
            if byte < 128:
                return kind, self.file.read(size)

    def listen(self):
        try:
            while True:
                kind, body = self.packet()
                if kind >> 4 == 3:
                    end = 2 + int.from_bytes(body[:2], "big")
                    self.seen.append((body[2:end].decode(), body[end:].decode()))
                    if self.on:
                        self.on(*self.seen[-1])
        except (IndexError, OSError):
            pass

    def publish(self, topic, payload, retain=False):
        self.send(0x30 | retain, text(topic) + (payload if isinstance(payload, str) else json.dumps(payload)).encode())
