# A slow log ages a vote past two seconds (open)

**Found by.** The authors of the fixes for [sensor-offers-are-not-paced](bug-sensor-offers-are-not-paced.md), in simulation.

**Showed.** With 330 ms each way between coordinators, a commit moved two valves on a reading that had been contradicted for 2,405 ms. At 350 ms it was 2,105 ms, and at 400 ms 2,019 ms. `fresh-votes` allows 2,000.

**Cause, by reading.** The leader judges a vote's age when it proposes the commit, and allows for the log by the age of its oldest open entry. That is anything from zero to a round trip, while the commit will take a whole one.
The manual's wording, 2 s when the commit is proposed, seems to hold.

**Not tried,** for lack of time: allowing for how long the latest entries took. Fewer rules across buildings would then commit at such distances.

**Test.** `PacingLimitsTest.itsVotesAreFreshAtTheCommitAtARoundTripOfTwoThirdsOfASecond` is the expected failure.
