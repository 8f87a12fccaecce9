import unittest

from drive.stock import within_limit


class Probes(unittest.TestCase):
    def test_small_bags_take_one_request(self):
        self.assertEqual([["a", "b", "c"]], list(within_limit([["a", "b"], [], ["c"]])))

    def test_a_large_bag_is_vouched_for_whole_in_several(self):
        presses = list(range(33))
        self.assertEqual([["fan", *presses[:16]], presses[16:32], [32]], list(within_limit([["fan"], presses])))
