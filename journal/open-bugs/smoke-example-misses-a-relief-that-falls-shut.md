# The `smoke-control` example misses a relief that falls shut

**Found** in a trial of 0.5.0 on real processes.

**Shows.** During a fire the relief's end switch and the air switch both open. The extract fan stays at 100, and no alarm is raised.

**Cause,** by reading. `extract-failed` counts a still fan only while the relief is open, and no rule watches the end switch after the proof. `isolation-room` likewise keeps its supply held when the exhaust has a fault, and `lead-lag-by-hours` raises no alarm when a pump proves no flow.

**Test.** `FailingExamplePlantTest#aReliefThatFallsShutDuringAFireCallsAPerson`, expected to fail.
