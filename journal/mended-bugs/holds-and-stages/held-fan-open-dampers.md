# A held fan left the dampers open (fixed)

**Showed.** With the fan held at 0, the README's rule committed and the dampers opened. No alarm was raised, and every check passed.

**Cause.** A `put` under a hold set the base and counted as applied, whatever else its transaction changed.

**Fix.** Such a transaction waits for the hold, and a `safety` `put` ends lower holds. [Holds, and all or nothing in the plant](../../decisions/holds-and-stages/holds-and-all-or-nothing.md) has the design.

**Tests.** `HeldOutputTest`, `HeldAnswersTest`, and the check `whole-in-the-plant` on every seed.
