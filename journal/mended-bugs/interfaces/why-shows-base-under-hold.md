# `why` showed the base value under a hold (fixed)

**Showed.** `rouse why` of a rule showed a damper at 100 that was held at 37.5. Its column "held by" was empty.

**Cause.** A line's row had only the bag, and "held by" meant locks. Only `why` of the device told of holds.

**Fix.** The row names the hold in force on the line's output, beside the base value, which is still what `rd` sees. The column is now "locked by".

**Tests.** `HeldAnswersTest.whyOfARuleShowsWhereItsOutputIsHeldAndByWhom`, and `test_holds` in `checks/demo`.
