# Waits to the last stage, and figures that outlast a leader

**Problem.** [A trial](../holds-and-stages/then.md) timed dampers at 373 ms while `/v1/waits` said 70, since a wait ended with its first stage. Nothing ranked rules or rooms, and a change of leader erased every battery estimate.
The test bench also divided the charge by follow-ups, so an ordered campus looked cheaper than a plain one.

**The wait** of a commit with stages is now kept apart from its timelines, which are forgotten after about 20 s at a peak, and would have taken the slowest firings with them. It ends when the building owes that commit nothing more.
If a part was dropped or superseded, it ends then, and not at the last act. Devices of other buildings are still left out, since only their leaders hear them.

**The slowest device** is not the last to act, which with stages is always in the last one. It is the one that took longest over its own vote and its own command. Each rule keeps its eight heaviest, and a ninth takes over the lightest.

| Where the figures live | |
|---|---|
| Counted by every replica from the facts | No new fact, but the log has no times of acts, and three nodes would pay for each part. |
| In the trends | They have one row for each change, and no sums. |
| **The leader counts, and logs what has changed once a minute** | Chosen. A firing costs one more look-up. A change of leader loses up to a minute, and a quiet building logs nothing. |

Two days are kept, by counted time and not by the calendar, so a clock that jumps changes nothing. Halving a single figure each day would have taken half the memory, but its count of firings could not be explained.
Rows are ranked by the mean, since most rules fire too seldom in a day to have a p99, and means can be added up by room.

**Tests.** `SlowRulesTest`, and the console's `test_console_shift.py`.
