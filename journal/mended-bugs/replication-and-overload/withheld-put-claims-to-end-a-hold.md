# A withheld `safety` put raised `hold-ended`

**Shows.** A `safety` put is dropped, since an exempt rule has made it unsafe. The manual hold that it would have ended still stands, but an alarm tells its owner that it has ended.

**Cause.** The alarm was raised for each release of the branch, whether or not its part was withheld.

**Fix.** `BranchGuard.committed` passes over withheld parts.

**Test.** `ExposedPromiseTest#aWithheldSafetyPutIsNotSaidToHaveEndedAHold`.
