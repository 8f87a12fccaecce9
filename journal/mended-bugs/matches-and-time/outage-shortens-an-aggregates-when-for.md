# An outage shortened a `when for` on an aggregate

**Found by** a trial of aggregates and loops on real processes.

**Showed.** Somebody was in a room for 5 s while its gateway was down. A rule that waited 40 s for an empty room stopped the fan 15 s later.

**Cause.** Both readings came in one backlog, so the aggregate's bag never changed, and the timer saw only that bag.

**Fix.** A running timer in the aggregate's building is told the value that each reading gives. It begins again at one that fails its lines, and at the next.

Not chosen: committing each value in turn, which would let rules act on values that are long gone.

Still open: a rule in another building sees only the bag, and a whole match within such a backlog gets no `missed`.

**Cost.** One search for each reading and each rule whose timer runs.

**Test.** `LaggingAggregateTest.aValueThatItNeverShowsStillRestartsATimer`.
