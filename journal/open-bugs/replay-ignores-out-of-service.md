# `replay` plays a device that was out of service as healthy

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A damper that was out of service blocked a smoke rule. For an edit that adds `if able`, replay shows no difference.

**Cause,** by reading. `ReplayRun.become` passes over `out-of-service`, `unreachable` and `mismatch`, and `RecordedPast` reads no orders from the audit.

**Test.** `ReplayTest#aDeviceThatWasOutOfServiceTakesNoPart`, expected to fail.
