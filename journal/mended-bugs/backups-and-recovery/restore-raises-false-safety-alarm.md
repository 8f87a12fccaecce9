# A restore raised `blocked` and `missed` for a rule that never matched

**Found by.** A tester of the operators' procedures, on real processes; the case across buildings by the author of the fix.

**Showed.** A `safety` rule read a tuple that its bag `holds` at first. A restore into empty coordinators raised `blocked` for it (P35, P70). A rule on another building's actuator or sensor got `missed`.

**Cause.** The site is applied before the bags are loaded, and a paused rule stood back only from its building's first page on. Nor are all buildings loaded at one moment.

**Fix.** It stands back for as long as a load is owed. The restore tells each building when all are loaded. Until 10 s after that, a rule that reads another building looks only when a bag of its own changes.

**Cost.** Such a rule's `blocked` can come 10 s later in that pause. One logged field, and one more order for each building.

**Tests.** `RestoredRulesTest.whatABagHoldsUntilItIsLoadedCallsNobody`.
`aBuildingThatIsLoadedLongAfterAnotherCallsNobody`, with a load that is 20 s late, failed while the 10 s counted from a building's own load.
