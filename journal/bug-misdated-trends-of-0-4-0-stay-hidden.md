# Readings that 0.4.0 logged under a wrong date stay hidden

**Found by** the author of the fix for [wrong clocks](bug-trends-under-a-clock-that-was-ahead.md), and shown by an independent test. The bug is open.

**Showed.** Release 0.4.0 logged a reading with its clock a month ahead. With the clock right and the coordinator upgraded, the trend lacked it, and passed for whole.

**Cause.** Steps of the date are noted only from cluster version 5, so the sample lies in the future, where no search looks.

**Fix.** None yet.

**Test.** The case of this name is expected to fail.
