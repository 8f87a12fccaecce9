# A safety rule's match of a millisecond raises no alarm

**Open. Found by** `soak --rooms` seed 93000692, once [each missed match needed its own alarm](four-excuses-removed.md). It needs no fault.

**Shows.** One point of a sensor begins a match, and another point ends it 1 ms later. The attempt aborts with `nok`, and is on record. The alarm `missed` is not raised.

**Cause,** from the log. The second sample waited 12 ms for the radio, and its age is rounded. It was dated 0.3 ms before the first, so the rule's timeline has no match to judge.

**Test.** `BriefMatchAlarmTest#eachMatchOfAMillisecondRaisesTheAlarm` is expected to fail.
