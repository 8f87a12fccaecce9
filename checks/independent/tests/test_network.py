"""A cut that let bytes through would make every partition a fault that never struck."""

import socket
import threading
import time
import unittest

from drive.network import Network, free_ports


class Cuts(unittest.TestCase):
    def setUp(self):
        self.network = Network(["coordinator", "caller"], [], free_ports())
        self.addCleanup(self.network.close)
        self.address = "127.0.0.1", self.network.port("caller", "coordinator")
        with socket.create_server(("127.0.0.1", self.network.port("coordinator", "coordinator"))) as server:
            self.network.start()
            server.accept()[0].close()  # The relay's look at whether it is there.
            self.caller = socket.create_connection(self.address, 10)
            self.coordinator, _ = server.accept()
        self.coordinator.settimeout(10)
        self.addCleanup(self.caller.close)
        self.addCleanup(self.coordinator.close)

    def test_a_cut_holds_one_way_back_until_it_ends(self):
        with self.network.cut([("caller", "coordinator")]):
            self.caller.sendall(b"held")
            self.coordinator.sendall(b"free")
            self.assertEqual(b"free", self.caller.recv(4))
            self.coordinator.settimeout(0.2)
            self.assertRaises(TimeoutError, self.coordinator.recv, 4)
        self.coordinator.settimeout(10)
        self.assertEqual(b"held", self.coordinator.recv(4))

    def test_a_delay_holds_bytes_back_and_keeps_their_order(self):
        with self.network.delay(0.3):
            sent = time.monotonic()
            self.caller.sendall(b"far")
            self.assertEqual(b"far", self.coordinator.recv(3))
            self.assertGreaterEqual(time.monotonic() - sent, 0.3)
            self.caller.sendall(b"first")
            time.sleep(0.05)
        self.caller.sendall(b" next")
        with self.coordinator.makefile("rb") as file:
            self.assertEqual(b"first next", file.read(10))

    def test_more_than_the_buffers_hold_arrives_whole(self):
        data = bytes(range(256)) * 100_000
        threading.Thread(target=self.caller.sendall, args=[data]).start()
        with self.coordinator.makefile("rb") as file:
            self.assertTrue(data == file.read(len(data)))

    def test_a_death_is_passed_on(self):
        self.coordinator.close()
        self.assertEqual(b"", self.caller.recv(1))
        self.assertRaises(ConnectionRefusedError, socket.create_connection, self.address)
