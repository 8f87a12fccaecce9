"""A client that sent a key again after its life would make a second, rightful run look like a second answer."""

import random
import unittest
from collections import defaultdict
from unittest import mock

from drive.campus import Campus
from drive.client import Client
from drive.record import Record
from judge.keys import KEY_LIFE_S


class OldKeys(unittest.TestCase):
    def test_a_key_is_sent_again_until_its_life_ends_and_no_later(self):
        now, sendings = [0], defaultdict(list)

        def call(_node, method, _path, body):
            if method == "POST":
                sendings[body["key"]].append(now[0])
            return 200, {"entries": []}

        def wait(_):
            now[0] += 0.25
            return now[0] > 3 * KEY_LIFE_S

        client = Client(mock.Mock(size=3, call=call), None, random.Random(1), Record())
        with mock.patch("time.time", lambda: now[0]):
            client.work(Campus(2, 4, 2), mock.Mock(guards_holds=True, latches=True, is_on_first_release=lambda: False), 0, mock.Mock(wait=wait))

        longest_s = max(times[-1] - times[0] for times in sendings.values())
        self.assertTrue(0.95 * KEY_LIFE_S < longest_s <= KEY_LIFE_S, longest_s)
