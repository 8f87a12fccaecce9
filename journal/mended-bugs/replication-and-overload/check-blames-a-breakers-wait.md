# The plant's check took a breaker's wait for a new failure

**Found by.** Seed 147 of `WiredSoakTest`, with the check `sound-is-served`.

**Shows.** A drive that takes 1.2 s over each answer is called `unreachable` at 56.9 s, long after its last fault.

**Cause.** The fault was the check's. The rule `clear` kept missing the drive's vote while the drive was busy with writes, and its breaker opened.
The last such round failed at 48.7 s, just after a write, which the check allows. After three false recoveries the breaker asked for its longest calm, 7 s.
The next attempt waited that out, had under a second left, and was recorded with the failed round's cause. The one after it began 8.1 s after the failure, and committed.
[The guide](../../../docs/guide/batteries.md#after-failures) describes just this, but the check knew nothing of breakers. Which change brought the seed to this timing was not traced.

**Fix.** The product is unchanged. The check now allows an abort behind a breaker if the same rule missed the same device's vote at most 10 s before the abort.
That missed vote is judged as before, and one wait cannot excuse another. `PlantJudgeTest` shows each of these limits.

**Left.** A slow drive that is only busy can still open a breaker, and so hold a `safety` rule back for some 8 s.
