# A safety rule's match of a millisecond raised no alarm

**Found by** `soak --rooms` seed 93000692, once [each missed match needed its own alarm](../../decisions/testing/four-excuses-removed.md). It needs no fault.

**Shows.** One point of a sensor begins a match, and another point ends it 1 ms later. The attempt aborts with `nok`, and is on record. The alarm `missed` is not raised.

**Cause,** from the log. The second sample waited 12 ms for the radio, and its age is rounded. It was dated 0.3 ms before the first, so the rule's timeline has no match to judge.

**Fix.** A sample that its rounded age puts up to a millisecond before its predecessor is dated just after that. Dating every sample after its predecessor was passed over, since a guessed or late date would then be handed on.

**Test.** `BriefMatchAlarmTest#eachMatchOfAMillisecondRaisesTheAlarm`, which was an expected failure. The seed passes.
