# Tokens that were lent in turn kept a `when for` from firing

**Found** by reading, in an independent test of [an earlier fix](shared-counter-starves-a-when-for.md). In the simulation, a `safety` rule on a pool of two tokens did not fire on time while clients borrowed
them in turn, though one was always there.

**Cause.** A returned token has a new id. `TimedTuples` knew it for the old one only if one commit took it and put it back.

**Fix.** A tuple that goes during a match is on loan, and the next equal one takes over its age. If the rule itself puts into that bag, any value will do. The rule's own commit ends all loans.

A token that was out as the match began restarts the timer once. From there on, two runs are the same: such a pool, and equal requests that overlap and are each cancelled in time. A `safety` rule, and one that puts
into the bag, take it for a pool and fire. Any other rule takes it for requests and waits. The loan of a lone token still breaks the match, as in 0.4.0, since the line is not met meanwhile.

**Cost.** Up to 64 loans in memory for each such rule. A new leader knows of none. A request that is cancelled and made again, while an equal one keeps the match up, keeps its age.

**Test.** `TimedTokenTest#twoTokensThatAreLentInTurnKeepTheTimer`, whose three cases failed before.
