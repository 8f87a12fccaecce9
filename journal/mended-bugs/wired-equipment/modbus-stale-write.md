# An abandoned write landed after a later commit

**Showed.** A write that had timed out reached the drive after a later one, and stopped the fan.

**Cause.** The connection was closed in order, so the kernel went on sending what it held.

**Fix.** `TcpBus` closes with a reset, and opens the next connection only afterwards. A write that has already left the machine cannot be called back; it then shows as an override.

**Cost.** None known.

**Test.** `RealWiringTest.aConnectionIsResetSoThatNoAbandonedWriteIsSentAgain`.
