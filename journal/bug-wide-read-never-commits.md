# A wide read was neither served nor refused

**How it showed.** A rule that read 90 far sensors ran to its deadline each time, and blamed a healthy one.

**Cause.** The estimate for sensors' votes left out the slowest path, so the round seemed to fit its two seconds.

**Fix.** `VotingTime` allows for the unluckiest device. The rule still cannot commit, and its result now names the cell and what to do.

**Still open.** The rough seeds demand that such a rule is served, and fail. `WideRulesTest.aReadOfAHundredFarSensorsIsServed` is expected to fail.

**Cost.** After one such round has run out of time, its like are turned away for 30 s.

**Test.** `WideRulesTest.aReadOfTooManySensorsBlamesNoHealthyOne`, and `CrowdedCellTest.sensorsThatAreUnlikelyToFitTwoSecondsAreNamedAsTheCause`.
