# One waiting `else` took half a processor

**Found by.** The tester of the fix for [else-tries-one-choice](else-tries-one-choice.md), on real processes.

**Showed.** An `else` whose tuple was missing, with 900 choices above it, used 8 to 12 s of processor time in 20 s. It had used 2.

**Cause.** Each look went through all the choices again.

**Fix.** An attempt goes through them once, and again only after a change of a bag at home. That left 5.2 s. So it now does not go through them at all unless a line of `else` that can fail uses one of their variables.

**Cost.** A change in another building that would let a later choice pass is found by the next attempt.

**Test.** `LanguageTest.anElseThatWaitsGoesThroughItsChoicesOnlyOnceUntilThereIsNews`.
