# A wiped bolt never moved, and the next stage said locked

**Showed.** Its part showed applied, and `verify` failed the run for the wrong reason.

**Cause.** A snapshot rests a momentary point, and the join settled the part all the same. `verify` did not know such points.

**Fix.** A part that no snapshot can repeat is `dropped`, with an alarm, and later stages wait until that is acknowledged. `verify` expects the resting value in a snapshot, and fails a lost part that shows applied or a stage that follows it unacknowledged.

**Cost.** Those stages need a person.

**Tests.** `AppliedTest`, `BoundsTest`.

**A second look.** `then-order` took a dropped part to be over whenever the next stage began, if its alarm was acknowledged at any time. The record now has the time of each
acknowledgement, and a stage must follow it, and soon. `valid-at-decision` called a read of the resting tuple after a wipe a read of something that was gone; it now knows that tuple
from the snapshot. Both are in `MomentaryWipeTest`. The checks of when a rule fires still play a momentary point's bag from its commits alone.
