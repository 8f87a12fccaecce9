# A match that ended and began again in a pause never fired

**Found by.** A tester of the operators' procedures, on real processes.

**Showed.** A leak rule had fired. In a pause the floor dried and got wet again. After `resume` the valve stayed open, and `why` said that the rule had fired for this match (P25, P27).

**Cause.** The paused leader knew that the match had ended, but only in memory.

**Passed over.** Dropping the mark is not enough. The logged readings are from before the pause until each device has joined again, so a match that had only ended would be tried again, and then `missed`.

**Fix.** The mark says that its match ended in the pause. After it, the rule has a new match once both the log and what was last heard show one.

**Cost.** One logged field, which needs cluster version 3.

**Not covered.** In the pause of a restore, an end that only another building's bag shows is not noted, since that building may not have been loaded yet. The readings that another, paused
building hears have [a file of their own](second-match-in-a-far-pause-never-fires.md).

**Tests.** `PausedMatchTest`, and `RestoredRulesTest.whatABagHoldsUntilItIsLoadedEndsNoMatchThatHadFired`.
