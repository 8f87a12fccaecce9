# After an outage, an older safety put in another building ends a waiting match

**Found** by the independent check on real processes.

**Cause.** Each building's steady clock misses its own share of an outage, so `NewerSafetyCommands` took every command that stood for newer.

**Fix.** Once a match has waited 0.3 s, `FarSafetyDates` asks the other buildings how old the commands on its outputs are, and logs their dates on the home's clock.
Logging the match's time on the other building's clock was passed over: that clock falls back in an outage, so a later command could pass for older.
The independent check no longer allows the case.

**Where the safe side stays.** A command that was not dated before the outage counts as newer. That is so if the outage began before the answer was logged, or the command's commit still owed a stage to one of those outputs.

**Cost.** Two messages and at most one fact for each such wait, from cluster version 5.

**Test.** `NewerThanSafetyTest#aMatchForAnotherBuildingIsServedThoughItWaitedThroughAnOutage`. Its `aMatchThatIsOlderThanACommandInAnotherBuildingStaysSoThroughAnOutage` guards the other side.
