"""A fan drive on Modbus TCP, with holding registers only. It remembers each write that comes over the wire."""

import contextlib
import socket
import struct
import threading

READ, WRITE_ONE, WRITE_MANY = 3, 6, 16
ILLEGAL_FUNCTION = 1


class DriveUnit:
    def __init__(self):
        self.port, self.registers, self.writes = None, [0] * 8, []
        self.write_functions, self.closes_connections = (WRITE_ONE, WRITE_MANY), False

    def listen(self, port):
        self.port = port
        threading.Thread(target=self._accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()

    def _accept(self, server):
        while True:
            threading.Thread(target=self._serve, args=[server.accept()[0]], daemon=True).start()

    def _serve(self, connection):
        with contextlib.suppress(OSError, struct.error), connection, connection.makefile("rb") as file:
            while True:
                number, _, size, unit = struct.unpack(">HHHB", file.read(7))
                answer = self._answer(file.read(size - 1))
                connection.sendall(struct.pack(">HHHB", number, 0, len(answer) + 1, unit) + answer)
                if self.closes_connections:
                    return

    def _answer(self, request):
        function, address, count = struct.unpack(">BHH", request[:5])
        if function == READ:
            return struct.pack(f">BB{count}H", READ, 2 * count, *self.registers[address : address + count])
        if function not in self.write_functions:
            return bytes([function | 128, ILLEGAL_FUNCTION])
        words = [count] if function == WRITE_ONE else list(struct.unpack(f">{count}H", request[6:]))
        self.registers[address : address + len(words)] = words
        self.writes += words
        return request[:5]
