# An expired badge opened a latch

**Showed.** After a shared power cut with slow clocks, a badge acted long after it had expired.

**Cause.** The outage was measured by the date, and came to nothing.

**Fix.** A leader knows from its group whether its steady clock has missed time. If the event's device lost power too, the event's age is unknown, and it expires with its `missed` record.

**Cost.** An event is lost even if the shared power cut was shorter than its life.

**Tests.** `TimeTest.aBadgeExpiresInAPowerCutThatTheCoordinatorsClocksDeny`, `OutageTest`.
