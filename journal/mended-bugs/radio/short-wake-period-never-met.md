# A device with no wake-up receiver and a very short period was never reached

**Found by.** A tester of the rules on real processes.

**How it showed.** With a period of 0.2 s or less such a device joined and showed `ok`, and every command to it ended with `unreachable`.

**Cause.** A window is a hundredth of the period, and the shortest frame takes over 2 ms.

**Fix.** A period below 0.3 s without a receiver is a mistake in the site. A longer window would have changed the model of the hardware.

**Cost.** A site with such a period must change it at its next `apply`. Periods from 0.25 s had worked, after some aborts.

**Tests.** `HeartbeatPolicyTest.aWindowTooShortForAFrameIsAMistakeWhereNoCallCanWakeTheDevice`, and `NoWakeReceiverTest.aDeviceWithTheShortestPeriodThatASiteMayHaveIsReached`.
