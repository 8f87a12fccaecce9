# A new building waits for a founder that dies as it is placed (open)

**Showed.** Of three coordinators, one dies after the catalog has placed a new building and before its shard has elected anybody. The building has no
leader, and the `apply` no answer. Nothing is lost.

**Cause.** Founders are chosen once, and empty logs elect only with three of three, or four of five.

**Not tried, for lack of time.** Choosing the founders again, or founding with a bare majority. Either needs proof that the shard has never had a leader,
and the directory learns of a leader only afterwards.

**Test.** `FirstStartTest`, as an expected failure.
