# An event expired with no attempt on record

**Showed.** A seed of the soak had events expire at the head of a `safety` rule's queue in silence.

**Cause.** Another transaction held the head, so the rule's firing bound the next event and owed only that.

**Fix.** The rule remembers the event that it passed over, and records it as missed if it expires.

**Cost.** One more search at each review while a firing for an event is under way.

**Tests.** `MissedTest.anEventThatExpiresWhileAnotherTransactionHoldsItIsMissedThoughTheRuleHasGoneOnToTheNext`.
