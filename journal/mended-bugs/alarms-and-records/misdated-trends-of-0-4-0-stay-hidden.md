# Readings that 0.4.0 logged under a wrong date stay hidden

**Found by** the author of the fix for [wrong clocks](trends-under-a-clock-that-was-ahead.md), and shown by an independent test.

**Showed.** Release 0.4.0 logged a reading with its clock a month ahead. With the clock right and the coordinator upgraded, the trend lacked it, and passed for whole.

**Cause.** Steps of the date are noted only from cluster version 5, so the sample lies in the future, where no search looks.

**Fix.** Such a trend says that it is incomplete. Each file has the steady time of its last entry, and `MisdatedSamples` finds those with samples that are dated later than that allows. This still holds once the wrong date has come. Showing the readings was passed over: a file has only the wrong date, so their place among the others would be a guess.

**Cost.** All of the building's trends that reach to within two days of that file are incomplete. An error of under a minute, or under a thousandth of the file's age plus the outages since, is not found.

**Test.** The case of this name.
