# The `lead-lag` example starts a fan that is held off

**Found** in a trial of 0.5.0 on real processes.

**Shows.** An operator holds the lead fan at 0, and its health leaves `ok` for a moment. 30 s after it returns, the fan runs at 80.

**Cause,** by reading. `hand-back` is `safety`, so that it can release the lag's hold. Its `put` to the lead therefore ends all lower holds.

**Test.** `FailingExamplePlantTest#theHandBackStartsNoFanThatAnOperatorHoldsOff`, expected to fail.
