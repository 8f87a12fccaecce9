"""The drills' cases, records from wrong clocks, and the drive that the drills use."""

import itertools
import socket
import struct
import unittest
from datetime import datetime, timedelta
from unittest import mock

from drills.drive_unit import DriveUnit
from drive.network import free_ports

from .histories import Case


class Cases(Case):
    def case(self, got, *allowed):
        self.story.note("case", 50, promise="limits-hold", what="a long key", got=got, allowed=list(allowed))

    def test_a_promise_that_no_case_tried_has_no_verdict(self):
        self.assertNotIn("limits-hold", self.story.verdicts())

    def test_an_answer_that_is_allowed(self):
        self.case("400", "413", "400")
        self.assertEqual([], self.story.verdicts()["limits-hold"])

    def test_one_wrong_answer_among_right_ones(self):
        self.case("committed", "413", "400")
        self.case("400", "400")
        self.breaks("limits-hold")

    def test_a_count_is_no_truth_value(self):
        self.case([1], [True])
        self.breaks("limits-hold")


class WrongClocks(Case):
    def setUp(self):
        super().setUp()
        for body in {id(entry["body"]): entry["body"] for entry in self.story.entries if "body" in entry}.values():
            body["decided"] = (datetime.fromisoformat(body["decided"]) + timedelta(hours=26)).isoformat()

    def test_whole_hours_are_put_right(self):
        self.story.note("clock", 0, hours=26, nodes=["coordinator-1"])
        self.breaks()

    def test_only_in_a_run_that_stepped_a_clock(self):
        self.assertIn("act-only-after-commit", self.story.broken())

    def test_an_early_action_still_shows(self):
        self.story.note("clock", 0, hours=26, nodes=["coordinator-1"])
        self.story.act["t"] = 3.5
        self.breaks("act-only-after-commit")


class Drive(unittest.TestCase):
    def test_the_drive_remembers_a_write_and_reads_it_back(self):
        drive = DriveUnit()
        drive.listen(next(free_ports()))
        with socket.create_connection(("127.0.0.1", drive.port), 60) as connection, connection.makefile("rb") as file:
            connection.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 0, 70) + struct.pack(">HHHBBHH", 2, 0, 6, 1, 3, 0, 1))
            self.assertEqual((2, 0, 5, 1, 3, 2, 70), struct.unpack(">HHHBBBH", file.read(23)[12:]))
        self.assertEqual([70], drive.writes)


class Ports(unittest.TestCase):
    def test_a_port_that_was_given_out_is_not_given_again_while_nothing_listens_on_it(self):
        port = next(free_ports())
        self.assertRaisesRegex(Exception, "too few", next, free_ports([port]))

    def test_none_is_in_the_kernels_ephemeral_range(self):
        with mock.patch("drive.network.EPHEMERAL_RANGE", mock.Mock(read_text=lambda: "12500\t65535\n")):
            self.assertLess(max(itertools.islice(free_ports(), 20)), 12500)
