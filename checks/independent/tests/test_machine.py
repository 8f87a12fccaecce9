import unittest

from judge.history import History
from judge.machine import remarks


def told(since, read, *more):
    return list(remarks(History([
        {"kind": "site", "t": 0, "initial": []},
        {"kind": "stimulus", "t": 10, "sent": 10, "device": "a/co2", "tuple": ["ppm", 1]},
        {"kind": "device", "t": read, "since": since, "device": "a/co2", "event": "sample", "tuple": ["ppm", 1]},
        *more,
    ])))


class MachineTest(unittest.TestCase):
    def test_nothing_is_said_of_a_check_that_kept_time(self):
        self.assertEqual(told(10, 10.01), [])

    def test_a_sample_that_was_printed_late_is_blamed_on_the_hardware_alone(self):
        (remark,) = told(13, 13.01)
        self.assertIn("the simulated hardware ran over 1 s late for 3 s", remark)

    def test_a_sample_that_was_read_late_is_blamed_on_the_reader_alone(self):
        (remark,) = told(10, 13)
        self.assertIn("this check's reading", remark)

    def test_hardware_that_the_check_had_stopped_is_not_starved(self):
        self.assertEqual(told(13, 13.01, {"kind": "outage", "start": 9, "t": 13, "cells": [0]}), [])

    def test_full_cores_and_the_hosts_share_are_told(self):
        seconds = ({"kind": "processor", "t": t, "idle": idle, "stolen": stolen} for t, idle, stolen in ((1, 0, 0.4), (2, 0.5, 0)))
        self.assertEqual(told(10, 10.01, *seconds), ["no core was idle in 1 of 2 s; the machine's host took 20% of their time, and 40% at worst"])
