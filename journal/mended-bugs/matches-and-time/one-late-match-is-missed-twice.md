# One late match was recorded as missed twice

**Found by.** A tester of the rules, on real processes.

**Showed.** In a gateway's outage motion began, a mode was disarmed, the motion ended and the mode was armed again. The one match got two `missed` records (P34).

**Cause.** The late `true` put the real match on record, and made another in the bags beside the second "armed". When that ended, `Hindsight.neverWas` found the real one and took it for this.

**Fix.** It passes over a match that is on record.

**Cost.** None.

**Test.** `LateReadingsTest.aLateMatchIsMissedOnceThoughItsOtherLineHoldsAgain`.
