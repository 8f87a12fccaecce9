# A match that an unheard alternative carried into a pause fires again

**Open. Found by** the tester of the fixes to firing, with `soak --rooms` seed 84100060. 0.4.0 has it too. It has been seen only in simulation.

**Shows.** One detector of an `or` rule is jammed, has unsent readings, and loses power for a while. Meanwhile it takes over a match that has fired for another detector.
The building is paused, and hears that detector first during the pause. At `resume` the rule fires again without `may_be_repeat`. The seed also has a false `missed`.

**Cause.** Not traced. Without the earlier match in its unsent readings, the record is right.

**Test.** `PausedTimersTest.aMatchThatAnUnpoweredAlternativeCarriedIntoAPauseHasNoUnmarkedRepeat`, an expected failure.
