# A safety transaction that had waited for a tuple ranked last (partly open)

**How it showed.** A `safety` request waited for a permit, and then commanded a fan that ordinary requests used 25 times a second. Two of six such requests committed 2.9 s after their permits came.

**Cause.** A transaction that looks again ranks as `comfort`, so that one which is stuck pushes nobody aside. It kept that rank when its tuple had come, and gave way to all ordinary work for 2 s.

**Fix.** A `safety` transaction has its head start again when the bag that stopped it changes. The six then took 0.2 to 0.5 s. That holds three times, since a bag may change without ever bringing the tuple.

**Still open.** The home has no news of a bag in another building, and only polls it. Such a request took up to 2.8 s.

**Cost.** A stuck `safety` transaction can push others aside three more times.

**Test.** `WaitingTest.aSafetyRequestGoesAheadOfOrdinaryWorkOnceItsTupleHasCome`. `soDoesOneWhoseTupleIsInAnotherBuilding` is expected to fail.
