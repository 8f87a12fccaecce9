# A waiting stage passed a left-out safety hold

**Found by** a trial of 0.5.0 on real processes.

**Showed.** When a fan returned, a waiting stage started it before its smoke hold was delivered, and opened its damper.

**Cause.** A follow-up saw no owed hold, so that two stages could not wait for each other. That hid the left-out ones too, which have committed.

**Fix.** Left-out holds count for every transaction but a delivery. See [An output has one future](../../decisions/holds-and-stages/an-output-has-one-future.md).

**Cost.** None.

**Tests.** `CommittedValueTest#aWaitingStageDoesNotPassALeftOutHold`.
