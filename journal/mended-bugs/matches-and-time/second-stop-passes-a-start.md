# A second stop passed the start between the two

The oracle of outputs and events found it, and 0.5.0 had it. Stop, start and stop were pressed on two buttons while the pump was away, and the leader changed. They committed as stop, stop, start, and the pump ran on.

A press does not wait for another button's rule that is stuck at something which it does not need itself. Just after the election no gateway served the start's button. That failure was remembered until the start committed, so the start still counted as stuck when it was voting.

A wait now ceases to count when its device could vote again, or a round has got past it. A device that has failed to vote gets no such credit, or one that answers only probes would hold the stop up for ever. A hold that had kept both rules was remembered in the same way, with the same result. It ceases to count when it ends. The cost is that a stop waits for a start that has just come unstuck.

`RivalEventsTest#aSecondStopDoesNotPassTheStartAfterAnOutage`, `#twoButtonsKeepTheirOrderThoughAHoldHasKeptBoth` and `OwedFindsTest` show it.
