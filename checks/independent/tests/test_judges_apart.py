"""A large record is judged in several processes."""

import os
import signal
from concurrent.futures.process import BrokenProcessPool
from unittest import mock

from judge import promises

from .histories import Case

HUNG_AFTER_S = 120


def is_killed(_):
    os.kill(os.getpid(), signal.SIGKILL)


class JudgesApart(Case):
    def setUp(self):
        super().setUp()
        self.enterContext(mock.patch.object(promises, "LARGE", 0))

    def test_they_give_the_same_verdicts(self):
        self.breaks()
        self.story.request("lost", 10, ['put a/pool ("x", 1)'])
        self.breaks("explicit-result")

    def test_the_check_fails_if_one_is_killed(self):
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, lambda *_: self.fail("it hangs")))
        self.addCleanup(signal.alarm, 0)
        signal.alarm(HUNG_AFTER_S)
        with mock.patch.object(promises, "PROMISES", (*promises.PROMISES, is_killed)), self.assertRaises(BrokenProcessPool):
            self.breaks()
