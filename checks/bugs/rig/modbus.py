"""Pretend Modbus TCP equipment on loopback. Subclasses change `answer` or `serve`."""

import collections
import socket
import struct
import threading
import time

from ports import free_port


class Equipment:
    def __init__(self):
        self.words, self.writes, self.requests = collections.defaultdict(int), [], 0  # By (unit, table, address).
        self.listener = socket.create_server(("127.0.0.1", free_port()))
        self.address = "%s:%d" % self.listener.getsockname()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.connection, args=(self.listener.accept()[0],), daemon=True).start()

    def connection(self, link):
        with link:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                self.serve(link)
            except (OSError, struct.error):
                pass

    def serve(self, link):
        while True:
            link.sendall(self.reply(*self.request(link)))

    def request(self, link):
        number, _, length, unit = struct.unpack(">HHHB", link.recv(7, socket.MSG_WAITALL))
        self.requests += 1
        return number, unit, link.recv(length - 1, socket.MSG_WAITALL)

    def reply(self, number, unit, pdu):
        answer = self.answer(unit, pdu)
        return struct.pack(">HHHB", number, 0, len(answer) + 1, unit) + answer

    def answer(self, unit, pdu):
        code, at, n = struct.unpack(">BHH", pdu[:5])
        table = {1: "coil", 2: "discrete", 4: "input", 5: "coil"}.get(code, "holding")
        if code in (3, 4):
            return struct.pack(f">BB{n}H", code, 2 * n, *(self.words[unit, table, at + i] for i in range(n)))
        if code in (1, 2):
            size = (n + 7) // 8
            return bytes([code, size]) + sum(self.words[unit, table, at + i] << i for i in range(n)).to_bytes(size, "little")
        values = [n] if code == 6 else [int(n != 0)] if code == 5 else list(struct.unpack(f">{n}H", pdu[6:]))
        for i, value in enumerate(values):
            self.words[unit, table, at + i] = value
        self.writes.append((unit, at, values))
        return pdu[:5]


class Busy(Equipment):
    """Equipment that answers writes with "busy" for a while, so that a first stage takes a moment."""

    busy = False

    def answer(self, unit, pdu):
        return bytes([pdu[0] | 0x80, 6]) if self.busy and pdu[0] in (6, 16) else super().answer(unit, pdu)


class Drive(Equipment):
    """It has its command in holding 0, and counts its restarts in input 0."""

    off_until = 0

    def serve(self, link):
        while True:
            request = self.request(link)
            if time.time() >= self.off_until:
                link.sendall(self.reply(*request))

    def lose_power(self, seconds):
        self.off_until, self.words[1, "holding", 0] = time.time() + seconds, 0
        self.words[1, "input", 0] += 1


def plant(equipment, wired, radio, rules):
    """The files of a site. Each device is given as "name,point", and has that one output."""
    name = lambda output: output.split(",")[0]
    return {"gateways.csv": "gateway\nh/gw\n",
            "devices.csv": "device,gateway,wake_period_s,on_demand,mains,modbus_host,modbus_unit\n"
            + "".join(f"{name(each)},h/gw,,,,{equipment.address},{unit}\n" for unit, each in enumerate(wired, 1))
            + "".join(f"{name(each)},h/gw,1,yes,yes,,\n" for each in radio),
            "points.csv": "device,point,role,type,initial,register\n" + "".join(f"{each},actuator,number,0,holding 0\n" for each in wired)
            + "".join(f"{each},actuator,number,0,\n" for each in radio),
            "rules/a.rules": rules}
