# A store bag gave a tuple that was not the oldest

**Showed.** A `get` took a newer tuple than any serial order allows: when the word of an earlier put's commit was late, and when the oldest tuple was held by a transaction that then aborted.

**Cause.** Two puts did not conflict, so the bag had them in the order in which it heard of their commits. A line that passed over a held tuple did not depend on its holder.

**Fix.** Two puts are ordered if a line could tell their tuples apart. `PassedTuples` makes a line rest on the takers of the tuples that it might have chosen, unless those are all alike. Placing tuples by the time of binding was not tried, since two buildings could still disagree.

**Cost.** A bag that many put into, or take unlike tuples from, is now contended as a counter is. While another shard is in doubt about such a put or take, the others wait. Like tokens, and alarms, cost nothing.

**Tests.** `BagOrderTest`.
