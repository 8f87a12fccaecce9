# Moved equipment had two writers

**Found by.** The review of 0.2.0.

**Showed.** A drive with a pending part was given to another gateway while its own hung. When that went on, it wrote over a later stop.

**Cause.** `apply` did not look at pending parts.

**Fix.** `plan` lists them, and `apply` refuses to move wired equipment while one stays pending for 5 s. A refusal is one of the answers that the bug's script accepts.

**Cost.** If the old gateway is gone for good, the move needs `--abandon-holds`. That gateway must then stay off.

**Tests.** `WiredEditTest`.

**A second look.** A timed hold is no pending part, so a move or a removal went ahead. By reading, the gateway ends such a hold by itself, even when it is cut off. Removing the
equipment would leave its register at the held value for good. `apply` now refuses both until the hold has ended or is released
(`WiredEditTest.equipmentGoesToAnotherGatewayOrLeavesOnlyOnceItsTimedHoldsHaveEnded`). A forced move has [a file of its own](old-gateway-writes-after-a-forced-move.md).
