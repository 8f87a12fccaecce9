"""A cut that let bytes through would make every partition a fault that never struck."""

import socket
import threading
import unittest

from drive.network import Network, free_ports


class Cuts(unittest.TestCase):
    def setUp(self):
        self.network = Network(["coordinator"], ["gateway"], free_ports())
        self.addCleanup(self.network.close)
        self.address = "127.0.0.1", self.network.port("gateway", "coordinator")
        with socket.create_server(("127.0.0.1", self.network.port("coordinator", "coordinator"))) as server:
            self.network.start()
            server.accept()[0].close()  # The relay's look at whether it is there.
            self.gateway = socket.create_connection(self.address, 10)
            self.coordinator, _ = server.accept()
        self.coordinator.settimeout(10)
        self.addCleanup(self.gateway.close)
        self.addCleanup(self.coordinator.close)

    def test_a_cut_holds_one_way_back_until_it_ends(self):
        with self.network.cut([("gateway", "coordinator")]):
            self.gateway.sendall(b"held")
            self.coordinator.sendall(b"free")
            self.assertEqual(b"free", self.gateway.recv(4))
            self.coordinator.settimeout(0.2)
            self.assertRaises(TimeoutError, self.coordinator.recv, 4)
        self.coordinator.settimeout(10)
        self.assertEqual(b"held", self.coordinator.recv(4))

    def test_more_than_the_buffers_hold_arrives_whole(self):
        data = bytes(range(256)) * 100_000
        threading.Thread(target=self.gateway.sendall, args=[data]).start()
        with self.coordinator.makefile("rb") as file:
            self.assertTrue(data == file.read(len(data)))

    def test_a_death_is_passed_on(self):
        self.coordinator.close()
        self.assertEqual(b"", self.gateway.recv(1))
        self.assertRaises(ConnectionRefusedError, socket.create_connection, self.address)
