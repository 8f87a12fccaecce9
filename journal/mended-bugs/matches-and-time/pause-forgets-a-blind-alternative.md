# A match that an unheard alternative carried into a pause fires again

**Found by** the tester of the fixes to firing, with `soak --rooms` seed 84100060. 0.4.0 has it too. It has been seen only in simulation.

**Shows.** One detector of an `or` rule is jammed, has unsent readings, and loses power for a while. Meanwhile it takes over a match that has fired for another detector.
The building is paused, and hears that detector first during the pause. At `resume` the rule fires again without `may_be_repeat`. The seed also has a false `missed`.

**Cause.** A reading from before a power cut has no age. The log dates it from the reading before, as a guess. A paused building dated it by its arrival, as a fact.
So the detector's old readings seemed to be new matches, and its blind time fell after them, where it could bridge nothing.

**Fix.** `UnloggedBags` dates such readings as the log does, and says that the date is a guess.

**Cost.** None known. No format changes.

**Test.** `PausedTimersTest.aMatchThatAnUnpoweredAlternativeCarriedIntoAPauseHasNoUnmarkedRepeat`, which failed before.
