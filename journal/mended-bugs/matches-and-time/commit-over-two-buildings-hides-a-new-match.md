# A commit over two buildings hid the end that came before it

**Found by.** A tester of the rules, on real processes, with no fault.

**Showed.** One commit turned a pump in another building off. The next, milliseconds later, turned it on and also wrote a bag of the rule's own building. The rule never fired for the new match (P25, P27).

**Cause.** The rule was matched as if the second commit's far share had come. That write lay over the first commit's when that came.

**Fix.** Each state that the copy passes through did stand at some time. So if one fails a line that has no alternative, a match from before the wait has ended, and so has its timer.

**Cost.** None.

**Not covered.** An end that only an `if`, or several alternatives together, would show is an order between two buildings, which is [open](match-handed-between-buildings-fires-twice.md).
So is one whose rule's leader changes while the share is awaited.

**Tests.** `HalfShownTest.anAwaitedWriteDoesNotHideTheEndThatCameBeforeIt`, and the one after it.
