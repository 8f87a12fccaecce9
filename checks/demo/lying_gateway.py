"""A gateway's certificate in the wrong hands. It speaks gateway.proto by itself, so it need keep to nothing in it."""

import itertools
import random
import socket
import ssl
import struct
import time
from collections import defaultdict

from campus import until

CLUSTER_VERSION = 5
FRAME = struct.Struct(">BHI")
STAMP = struct.Struct(">iiqqH")
ODD_NUMBERS = [0, 1, 2, 3, 255, 256, (1 << 31) - 1, 1 << 31, (1 << 32) - 1, 1 << 40, (1 << 63) - 1, 1 << 63, (1 << 64) - 1]
SENSOR, EVENT = 0, 1


def varint(number):
    groups = bytearray()
    while number > 127:
        groups.append(number & 127 | 128)
        number >>= 7
    return bytes(groups) + bytes([number])


def fixed(number, value):
    return varint(number << 3 | 1) + struct.pack("<Q", value)


def encode(fields):
    return b"".join(varint(number << 3) + varint(value) if isinstance(value, int)
                    else varint(number << 3 | 2) + varint(len(value)) + value for number, value in fields.items())


def decode(message):
    """Each field's values, by its number."""
    fields, rest = defaultdict(list), iter(message)

    def number():
        total = 0
        for place, byte in enumerate(rest):
            total |= (byte & 127) << 7 * place
            if byte < 128:
                break
        return total

    while tag := number():
        kind = tag & 7
        value = number() if kind == 0 else bytes(itertools.islice(rest, {1: 8, 5: 4}.get(kind) or number()))
        fields[tag >> 3].append(int.from_bytes(value, "little") if kind in (1, 5) else value)
    return fields


def first(fields, number):
    return next(iter(fields[number]), 0)


def item(device, incarnation, fields):
    return encode({6: encode({1: device, 2: incarnation, **fields})})


class LyingGateway:
    """Each device of its cell has a sensor, then an event. It says ok to every part, and that every commit is applied."""

    def __init__(self, credentials, cell, building, coordinators):
        self.cell, self.building = cell.encode(), building
        self.dice = random.Random(1)
        self.leader, self.session, self.batch, self.boot, self.leader_us = next(iter(coordinators)), 0, 0, 1, 0
        self.incarnations, self.samples = {}, defaultdict(int)
        self.life, self.commits = 1, 0
        self.newest_parts, self.unanswered_share = {}, 0
        self.slow_messages = [message for size in (100_000, 1_000_000) for message in (
            encode({6: b""}) * (size // 2), b"".join(encode({unknown: 1}) for unknown in range(100, size // 5)))]
        tls = ssl.create_default_context(cafile=credentials / "ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(credentials / "node.pem", credentials / "node.key")
        self.lines = {name: tls.wrap_socket(socket.create_connection(address)) for name, address in coordinators.items()}
        self.unread = {name: bytearray() for name in coordinators}
        for line in self.lines.values():
            line.settimeout(10)

    def close(self):
        for line in self.lines.values():
            line.close()

    def send(self, node, mailbox, message, through=None, posing_as=""):
        stamp = STAMP.pack(self.life, 0, 0, 0, len(posing_as))
        message += stamp[:-2] + posing_as.encode() + stamp[-2:]
        if through not in (None, node):
            message = b"".join(struct.pack(">H", len(name)) + name.encode() for name in (node, mailbox)) + message
            node, mailbox = through, "relay"
        self.lines[node].sendall(FRAME.pack(1, len(mailbox), len(message)) + mailbox.encode() + message)

    def tell(self, items=(), header=b""):
        self.batch += 1
        self.send(self.leader, f"cells/{self.building}", encode({1: self.cell, 5: self.batch, 8: self.leader_us, 10: CLUSTER_VERSION})
                  + fixed(2, self.boot) + fixed(4, self.session) + header + b"".join(items))

    def listen(self):
        """Answers what has come, and keeps every connection alive."""
        answers = []
        for node, line in self.lines.items():
            line.sendall(FRAME.pack(1, 0, 0))
            unread = self.unread[node]
            line.setblocking(False)
            try:
                while more := line.recv(1 << 16):
                    unread += more
            except ssl.SSLWantReadError:
                line.settimeout(10)
            while len(unread) >= FRAME.size and len(unread) >= (end := FRAME.size + sum(FRAME.unpack_from(unread)[1:])):
                start = FRAME.size + FRAME.unpack_from(unread)[1]
                if unread[FRAME.size:start] == b"gateway" and end - start < 100_000:
                    answers += self.answer(node, decode(unread[start:end - STAMP.size - unread[end - 1]]))
                del unread[:end]
        self.tell(answers)

    def answer(self, node, message):
        if first(message, 2) != self.building.encode():
            return
        if first(message, 7):
            self.leader = first(message, 7).decode()
        for roster in map(decode, message[4]):
            self.session, self.batch, self.leader_us = first(roster, 1), 0, first(roster, 5)
            for member in map(decode, roster[4]):
                device = first(decode(first(member, 1)), 3)
                self.incarnations[device], self.samples[device] = first(member, 2), first(member, 4)
        for batch in map(decode, message[5]):
            self.leader_us = first(batch, 4)
            for order in map(decode, batch[3]):
                device = first(order, 1)
                for welcome in map(decode, order[8]):
                    self.incarnations[device], self.samples[device] = first(welcome, 2), 0
                for prepare in map(decode, order[4]):
                    self.newest_parts[device] = first(prepare, 1)
                    if self.dice.random() < self.unanswered_share:
                        continue
                    yield self.says(device, {4: encode({1: first(prepare, 1), 3: first(prepare, 2), 4: self.samples[device]})})
                for commit in map(decode, order[5]):
                    self.commits += 1
                    yield self.says(device, {5: first(commit, 1)})

    def says(self, device, fields):
        return item(device, self.incarnations.get(device, 0), fields)

    def sample(self, device, point, value):
        self.samples[device] += 1
        return self.says(device, {3: encode({1: self.samples[device], 3: point, 4: encode(value), 5: 0})})

    def join(self):
        """Starts afresh as an orderly gateway would, with every device joined."""
        self.boot, self.session = self.boot + 1, 0
        self.incarnations = {}
        self.life, self.unanswered_share = self.life + 1, 0

        def all_have_joined():
            self.tell(encode({6: encode({1: device}) + fixed(6, self.boot)})
                      for device, incarnation in self.incarnations.items() if not incarnation)
            time.sleep(0.1)
            self.listen()
            return self.incarnations and all(self.incarnations.values())

        until("the stolen gateway's roster", all_have_joined)

    def everywhere(self, mailbox, message):
        """To the leader, by every way that there is."""
        for through in self.lines:
            self.send(self.leader, mailbox, message, through)

    # Each of these is one round of a way to do harm.

    def claim_that_devices_are_ahead_of_the_log(self):
        self.tell(self.says(device, claim) for device in self.incarnations
                  for claim in ({4: encode({1: 1 << 40})}, {20: encode({1: 1 << 40})}, {2: 1 << 20, 5: 1}))

    def set_off_rules_steadily(self):
        self.tell(self.sample(device, self.dice.choice([SENSOR, EVENT]), {2: self.dice.randrange(200)})
                  for device in self.dice.sample(list(self.incarnations), 4))

    def set_off_rules_all_at_once(self):
        self.tell(self.sample(device, point, {2: self.dice.randrange(200)})
                  for device in self.incarnations for point in (SENSOR, EVENT))

    def pile_up_long_events(self):
        self.tell(self.sample(device, EVENT, {1: b"x" * 4000}) for device in self.incarnations)

    def pile_up_short_events(self):
        self.tell(self.sample(min(self.incarnations), EVENT, {2: 1}) for _ in range(200))

    def make_up_items(self):
        self.tell(self.says(self.dice.choice(list(self.incarnations)), self.odd_item()) for _ in range(100))

    def lie_about_real_parts(self):
        self.unanswered_share = 0.5
        self.tell(self.near_miss(self.dice.choice(list(self.incarnations)[:6])) for _ in range(6))

    def make_up_headers(self):
        self.boot = self.dice.choice([self.boot, self.dice.getrandbits(60)])
        self.tell(header=encode({self.dice.choice([3, 5, 7, 8, 50]): self.odd()}))

    def send_what_is_slow_to_read(self):
        self.everywhere(f"cells/{self.building}", self.dice.choice(self.slow_messages))

    def ask_for_the_directory(self):
        for _ in range(300):
            self.everywhere("directory", b"")

    def pose_as_a_coordinator(self):
        for kind, group in itertools.product(("raft", "shard", "calls", "returns", "history"), (self.building, "catalog")):
            for mailbox in (f"{kind}/{group}", "peers", "mesh", "relay"):
                self.send(self.leader, mailbox, self.dice.randbytes(self.dice.randrange(40)),
                          self.dice.choice(list(self.lines)), self.dice.choice(["", *self.lines]))

    def odd(self):
        return self.dice.choice(ODD_NUMBERS + [self.dice.randrange(300)] * 10)

    def odd_fields(self, *numbers):
        return {number: self.odd() for number in numbers if self.dice.random() < 0.7}

    def near_miss(self, device):
        """An item that might well have come, but not now."""
        part = max(0, self.newest_parts.get(device, 0) + self.dice.choice([-1, 0, 0, 0]))
        sample, few = self.samples[device], self.dice.randrange
        if few(2):
            return self.sample(device, few(2), {2: few(200)})
        if not few(200):
            return encode({6: encode({1: device}) + fixed(6, few(1 << 60))})
        if not few(20):
            self.samples[device] += 1
            return self.says(device, {3: encode({1: sample + 1, 2: self.dice.choice([1, 3, 3, 3, few(8)]), **self.odd_fields(5, 6)})})
        return self.says(device, self.dice.choice([
            {4: encode({1: part, 2: self.dice.choice([0, 0, 0, few(5)]), 3: few(3), 4: sample + few(2), **self.odd_fields(50)})},
            {20: encode({1: part + few(2), 2: sample, 4: few(3), **self.odd_fields(3, 50)})},
            {self.dice.choice([5, 21]): part, 70: self.odd()}, {self.dice.choice([7, 7, 8]): self.odd()}]))

    def odd_item(self):
        value = encode(self.dice.choice([{1: b"x"}, {2: self.odd()}, {3: b"1e999"}, {3: b"9" * 60}, {4: 1}, {}]))
        device = self.dice.choice(list(self.incarnations))
        self.samples[device] += 1
        return self.dice.choice([
            {1: device, 2: self.incarnations[device],
             3: encode({1: self.samples[device], 2: self.dice.randrange(9), 4: value, **self.odd_fields(3, 5, 6)})},
            {4: encode(self.odd_fields(1, 2, 3, 4, 50))}, {20: encode(self.odd_fields(1, 2, 3, 4, 50))},
            {22: encode(self.odd_fields(1, 2))}, {50: encode(self.odd_fields(1, 2))},
            {self.dice.choice([5, 7, 8, 21, 80]): self.odd(), 70: self.odd()}])
