# One late press was recorded as missed twice

**Found by.** The tester of the fix for [event-with-a-second-line-is-missed-in-silence](event-with-a-second-line-is-missed-in-silence.md), which brought it.

**Cause.** A match was noted as recorded by its end. The event's expiry then moved the end earlier, and the note lay outside it.

**Fix.** Both ends are noted.

**Cost.** None.

**Test.** `LateReadingsTest.anEventThatExpiredBeforeTheOtherLineEndedIsMissedOnce`.
