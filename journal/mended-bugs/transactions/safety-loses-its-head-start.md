# A safety transaction that had waited for a tuple ranked last

**How it showed.** A `safety` request waited for a permit, and then commanded a fan that ordinary requests used 25 times a second. Two of six such requests committed 2.9 s after their permits came.

**Found by.** The review of 0.2.0.

**Cause.** A transaction that looks again ranks as `comfort`, so that one which is stuck pushes nobody aside. It kept that rank when its tuple had come, and gave way to all ordinary work for 2 s.

**Tried.** It had its head start again for the first three changes of the bag that stopped it. That left a bag which changes more often, and one in another building, of which the home has no news.

**Fix.** It no longer guesses from news. A look binds and rehearses its lines at the low rank, which is quick because it chains to the others. If all can be met, it lets go and begins again with its head start, before
any device is woken. It also looks 10 ms ahead of others that the same news has woken. `TransactionRank` has both.

**Cost.** One more round without radio, which is a trip to each other building that it names. A stuck transaction no longer pushes anybody aside.

**Test.** Four in `WaitingTest`, from `aSafetyRequestGoesAheadOfOrdinaryWorkOnceItsTupleHasCome` on. Each permit is taken within 1.5 s, since [a fix in the gateway](safety-permit-taken-late.md).
