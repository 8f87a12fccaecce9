# A shelved alarm calls again with a new reading (open)

**Found by.** An independent test of [the fix for shelving](bug-shelving-one-alarm-silences-others.md), on real processes. Release 0.4.0 does not have it.

**Showed.** "The cupboard reads 9" was shelved. The cause ended and came again as "reads 10", which was not shelved.

**Cause.** A shelving covers one text, since [a number may name a room](bug-numbered-room-hides-under-another.md).

**Fix.** None has been tried. Leaving numbers out of a shelving would let bed 1's silence bed 2, which is worse.

**Test.** The case `shelved-alarm-calls-with-a-new-reading`, which is expected to fail.
