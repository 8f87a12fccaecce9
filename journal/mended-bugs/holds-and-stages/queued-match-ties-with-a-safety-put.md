# A queued event undid a `safety` put that committed with the firing before it

**Found by** `soak` seed 84002025, through `safety-stands`. One batch of votes let a rule's first firing and a `safety` put commit. An event that had been queued for over a second then undid the put.

**Cause.** The next match in a queue counts from the commit before it, unless a `safety` command has come already. A leader reads its clock once a turn, so that match and a command later in the
same turn had one date, and the command was not newer.

**Fix.** A match is dated a microsecond before its turn, unless a `safety` command of that turn came first and may have caused it. It costs nothing.

**Test.** `QueueBesideSafetyTest`. Two of its four cases failed before.

Five other seeds that failed this check were its own errors. In 84001311, 84001537 and 84004048 a locked sensor took a sample that was no value, which ended the match but left no published line.
In 84000336 and 84004296 a `rd any` moved to another alternative's value after the put. `TrueStarts` now knows both.
