"""The ways in which a case ends."""

from enum import IntEnum


class Ending(IntEnum):
    """The exit code of a case. Any other code, as of an exception, counts as BROKEN, so that it never passes for the bug."""

    PASSES = 0
    SHOWS_BUG = 10
    SKIPPED = 11
    MISSED_TRIGGER = 12
    BROKEN = 13

    @classmethod
    def _missing_(cls, _):
        return cls.BROKEN
