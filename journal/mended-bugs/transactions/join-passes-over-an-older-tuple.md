# A join committed with a newer tuple although the oldest could match

**Found by.** A tester of the commit protocol.

**How it showed.** A client took the oldest waiting patient for whom there was a bed, and called a sign. While the sign voted, another client saw that no bed had been given, and added one for an older patient.
The first then committed with the newer patient, in 30 of 30 rounds. The two commits have no serial order.

**Cause.** A transaction held the tuples that it chose. That an older choice had failed was a read too, of an absence, and nothing held that. Choices across steps fail in earlier rounds, which hold nothing at all.

**Fix.** The matcher tells of each place at which it turns back (`DeadEnd`). The branch holds those, so a put or a take that would open one is chained after it, and it rests on undecided transactions that closed one.
A promise logs them, from cluster version 3 on.

The home keeps each round that failed (`RefutedRound`). With its last request, each shard plays its part of them again (`Rechecks`), and holds their dead ends. If one would now go otherwise, the search starts again
with all lines early, and after that every 50 ms.

**Weighed and not built.** A version for each bag, compared between rounds: any change of a busy bag would have undone the search. Checking in every round: that is cubic in the number of choices.

**Cost.** A put that would open a dead end waits for the transaction that holds it, through its devices' votes. Failed rounds are searched twice. A transaction without devices that has passed over more than eight choices
plays its last round twice. One whose first step reads a value that keeps changing, and gives it to a failed step in another building, waits until that value lasts through its rounds. That proved [worse than it sounds](far-else-starves-on-a-busy-bag.md), and such a search now keeps writers out.
A leader of 0.2.0 checks nothing, so the bug lasts until the upgrade is over.

**Tests.** `PassedChoicesTest`, and `RacingJoinsTest`, which plays random overlapping joins and compares each commit with a serial replay. That found a slip in this fix, and
[a bug of its own](early-line-chooses-first.md). It then passed 6,000 seeds. Seed 396 of the soak found another slip: a failed round may not have had its event's values, or had another event's.
So the failed rounds are played with the match of the round that commits.
