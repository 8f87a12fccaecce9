# A device with a tiny allowance refused work before its account was empty (open)

**Found by.** The seeded simulation, seeds 9516792 and 9524297. Both fail alike at 95a32ad4.

**Showed.** After the last fault, every probe of one device was refused with `budget`. Each device had 0.1 µA, and had spent 1.2 and 1.7 days of that by its meter. The check excuses only an empty account.

**Cause.** Not traced, and no fix was tried, for lack of time.

**Test.** `FailingSeedsTest.aDeviceServesAgainAfterTheFaults` is the expected failure.
