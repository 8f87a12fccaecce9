"""Marks a test that shows an open bug. The run fails if the test passes, or fails in another way."""

import functools
import unittest


def known_bug(name, *, fails_with):
    """`name` is as in the README's known issues, and `fails_with` is a part of the failed assertion's message."""
    def mark(test):
        @functools.wraps(test)
        def expecting(case):
            try:
                test(case)
            except AssertionError as failure:
                if fails_with not in str(failure):
                    raise
                raise unittest.SkipTest(f"known bug {name}") from failure
            case.fail(f"{name} no longer shows; remove its @known_bug and its line in the README")
        return expecting
    return mark
