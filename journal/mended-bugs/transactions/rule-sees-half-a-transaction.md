# A rule saw half of a commit

**Showed.** One commit moved a tuple between two buildings. A rule that read either bag fired a second time, and one that read both raised a false `missed`.

**Cause.** The rule's home applies its own share of a commit from its log, and another building's from that building's feed. It matched in between.

**Fix.** When a commit writes watched bags in several buildings, each share names the writes of all. `SpreadCommits` keeps the missing ones from the first share that arrives, and rules are matched as if they had come. A follower whose feed has had a gap asks which of them it has passed. Holding the rule back until the other share came was considered and not built: a building that is down would have stopped it, and brief matches would have been lost meanwhile.

**Cost.** Those writes are logged again with each share, and fed once more. Other commits log nothing new. It works from cluster version 3. Two separate commits in two buildings can still reach a rule in either order.

**Tests.** `HalfShownTest`.
