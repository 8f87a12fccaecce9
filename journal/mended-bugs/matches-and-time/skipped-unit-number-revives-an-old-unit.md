# A large unit number let a replaced unit come back

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** After `replace --unit 100`, the device was removed and put back. Unit 2, which had been shut out, joined and obeyed commands.

**Cause.** The units of a name that has left are found by trying their numbers in turn, past gaps of up to 50.

**Fix.** `replace` refuses a number that is over 50 above the present one.

**Not covered.** A larger gap that an earlier release has made.

**Test.** The replacement in `DailyWorkTest`.
