"""A small BACnet/IP controller and client on loopback: ReadProperty, ReadPropertyMultiple, WriteProperty and SubscribeCOV."""

import csv
import socket
import struct
import threading
import time

from ports import free_port

from .case import FOLDER, until

AI, AO, AV, BI, BO, BV, MSI, MSO, MSV = 0, 1, 2, 3, 4, 5, 13, 14, 19
PRESENT, ARRAY, FLAGS = 85, 87, 111
SUBSCRIBE, READ, READ_MANY, WRITE = 5, 12, 14, 15
FAULT, OVERRIDDEN, OUT_OF_SERVICE = 0x40, 0x20, 0x10


def tags(data):
    """Each tag's first byte, and its contents."""
    found = []
    while data:
        head, size, start = data[0], data[0] & 7, 1
        if size > 5 or head >> 3 == 2:
            size = 0
        elif size == 5:
            size, start = data[1], 2
        found.append((head, data[start:start + size]))
        data = data[start + size:]
    return found


number = lambda data: int.from_bytes(data, "big")
object_of = lambda data: (number(data) >> 22, number(data) & 0x3FFFFF)
named = lambda which: b"\x0c" + (which[0] << 22 | which[1]).to_bytes(4, "big")
decode = lambda head, data: None if head == 0 else round(struct.unpack(">f", data)[0], 4) if head == 0x44 else number(data)
packet = lambda apdu, control=0: b"\x81\x0a" + struct.pack(">HBB", len(apdu) + 6, 1, control) + apdu


def encode(kind, value):
    if value is None:
        return b"\0"
    return b"\x44" + struct.pack(">f", value) if kind <= AV else bytes([0x91 if kind <= BV else 0x21, int(value)])


class Point:
    def __init__(self, value, commandable=False):
        self.value, self.flags, self.slots = value, 0, {} if commandable else None

    def present(self):
        return self.slots[min(self.slots)] if self.slots else self.value


class Controller:
    reads_many, takes_subscriptions, largest, deaf = True, False, 1476, False

    def __init__(self, objects, device=1001):
        self.objects, self.device, self.writes, self.requests = objects, device, [], []
        self.link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.link.bind(("127.0.0.1", free_port(socket.SOCK_DGRAM)))
        self.address = "%s:%d" % self.link.getsockname()
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            data, sender = self.link.recvfrom(2000)
            if data[6] >> 4 == 0 and not self.deaf:
                self.requests.append((time.time(), data[9]))
                reply = self.answer(data[8], data[9], tags(data[10:]))
                if reply:
                    self.link.sendto(packet(reply), sender)

    def read(self, which, what):
        if which == (8, self.device) and what == 62:
            return b"\x22" + self.largest.to_bytes(2, "big")
        point = self.objects.get(which)
        if point and what == ARRAY and point.slots is not None:
            return b"".join(encode(which[0], point.slots.get(slot)) for slot in range(1, 17))
        return point and {PRESENT: encode(which[0], point.present()), FLAGS: bytes([0x82, 4, point.flags])}.get(what)

    def write(self, which, value, slot):
        point = self.objects[which]
        self.writes.append((which, slot, value))
        if point.slots is None:
            point.value = value
        elif value is None:
            point.slots.pop(slot, None)
        else:
            point.slots[slot] = value

    def lacks(self, which):
        return b"\x91\x02\x91\x20" if which in self.objects else b"\x91\x01\x91\x1f"

    def answer(self, invoke, service, asked):
        if service == READ:
            which, what = object_of(asked[0][1]), number(asked[1][1])
            value = self.read(which, what)
            if not value:
                return bytes([0x50, invoke, service]) + self.lacks(which)
            return bytes([0x30, invoke, service]) + named(which) + bytes([0x19, what, 0x3E]) + value + b"\x3f"
        if service == READ_MANY and self.reads_many:
            body = b""
            for head, data in asked:
                if head == 0x0C:
                    which = object_of(data)
                if head == 0x09:
                    value = self.read(which, number(data))
                    body += b"\x29" + data + (b"\x4e" + value + b"\x4f" if value else b"\x5e" + self.lacks(which) + b"\x5f")
                else:
                    body += bytes([head]) + data
            return bytes([0x30, invoke, service]) + body
        if service == WRITE:
            which = object_of(asked[0][1])
            self.write(which, decode(*asked[3]), number(asked[5][1]) if len(asked) > 5 else 16)
        elif service != SUBSCRIBE or not self.takes_subscriptions:
            return bytes([0x60, invoke, 9])
        return bytes([0x20, invoke, service])


class FrontEnd:
    """A client of `rouse bacnet`, which is to listen at `server`."""

    def __init__(self):
        self.link, self.invoke = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
        self.link.connect(("127.0.0.1", free_port(socket.SOCK_DGRAM)))
        self.server = "%s:%d" % self.link.getpeername()

    def ask(self, service, body, invoke=None, patience=20):
        self.invoke = (self.invoke + 1) % 256
        invoke = self.invoke if invoke is None else invoke
        self.link.settimeout(patience)
        try:
            self.link.send(packet(bytes([0, 5, invoke, service]) + body, 4))
            while True:
                apdu = self.link.recv(2000)[6:]
                if apdu[0] >> 4 > 1 and apdu[1] == invoke:
                    return apdu
        except OSError:
            return None

    def read(self, which, what=PRESENT):
        apdu = self.ask(READ, named(which) + bytes([0x19, what]), patience=3)
        values = apdu and apdu[0] == 0x30 and [decode(head, data[-1:] if head == 0x82 else data) for head, data in tags(apdu[3:])[3:-1]]
        return None if not values else values if what == ARRAY else values[0]

    def write(self, which, value, slot, **how):
        apdu = self.ask(WRITE, named(which) + b"\x19\x55\x3e" + encode(which[0], value) + bytes([0x3F, 0x49, slot]), **how)
        return apdu and ("acknowledged" if apdu[0] == 0x20 else f"error {apdu[-1]}")


def start_server(lab, *options):
    """Starts `rouse bacnet` as the lab's process "server", and gives a front end that may write to it."""
    front_end = FrontEnd()
    lab.spawn("server", "bacnet", "--device", "9001", "--bacnet-listen", front_end.server, "--writer", "127.0.0.1", *options)
    until("the server", lambda: "online" in lab.log("server"))
    return front_end


def served(kind, name):
    """The object that `rouse bacnet` serves under this name."""
    with open(FOLDER / "bacnet-objects.csv") as table:
        return next(((kind, int(row["instance"])) for row in csv.DictReader(table) if row["name"] == name), None)
