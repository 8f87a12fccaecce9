# One dead unit took 97% of a serial line

**Showed.** A smoke rule could not stop the sound fan beside a meter that was switched off.

**Cause.** Each device had its own connection, and asked again without a pause. The fan's requests timed out behind the meter's.

**Fix.** [One queue for each bridge](../../decisions/wired-equipment/modbus-bridge-queue.md).

**Tests.** `BridgeQueueTest`.
