# Another building's event expired with no record

**Found by.** Seed 10102468 of `soak`, and then an independent test on real processes.

**Showed.** A rule took badges in one building and counted them in another. While another rule held a badge it went on to the next. The held one expired, and the first rule had no record of it.

**Cause.** An event that the rule had passed over counted as served unless it was known to have expired, and that is known only in its own building.

**Fix.** Another building's event is judged as any other match that ends without a commit. The record says that it expired or was taken.

**Passed over.** Telling followers why each event went. That is a new format, to spare a record that is true.

**Cost.** Such a rule also gets that record if the other transaction did take the event, as it does when it has not gone on.

**Test.** `MissedTest.anotherBuildingsEventThatExpiresWhileItIsHeldIsMissedToo`.
