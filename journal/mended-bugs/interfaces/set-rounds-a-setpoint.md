# `rouse set` rounded a setpoint

**Found by.** An independent test of the clients, on real processes.

**Showed.** 0.333333333333333333 was stored with 16 decimals, and a number with 22 was rounded instead of refused.

**Cause.** The API read a body's numbers as doubles.

**Fix.** It reads them as decimals, in every body. This costs nothing that matters.

**Test.** `TransactionRoutesTest.aSetpointKeepsAllItsDigitsOrIsRefused`.
