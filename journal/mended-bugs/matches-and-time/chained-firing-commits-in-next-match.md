# A chained firing committed ahead of its match

**Showed.** With no fault, one match committed twice.

**Cause.** In the other building the firing was prepared on top of two undecided transactions, which took its tuple and put it back. The feed cursor in its answer had neither, so its home marked the old match as fired, saw that end, and fired again.

**Fix.** The home names the bags that `when` reads there. A branch is not prepared while an undecided predecessor puts the tuple that it finds in one of them, or removes one that its `none` would find. Waiting for every predecessor would have stopped convoys on counters, and the pipelining of events.

**Cost.** Such a firing waits one more trip. While either leader runs 0.2.0 it does not.

**Tests.** `FollowedMatchTest`.
