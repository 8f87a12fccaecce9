# A match that had fired was recorded as missed some time later

**Found by.** The author of the fix for [late-clear-fires-a-match-twice](late-clear-fires-a-match-twice.md), with random rules on real processes whose gateways were killed.

**Showed.** An `rd any` match fired and ended, and one of its detectors was heard late. At a later outage it also got a `missed` (P34).

**Cause.** `Hindsight` had forgotten the match's beginning, and with it that it was on record. The bags had never shown the rest of it.

**Fix.** The note that a match is on record moves up to the oldest step that is kept.

**Cost.** None.

**Test.** `LateReadingsTest.aMatchThatFiredIsNotMissedOnceItsBeginningIsForgotten`.
