# An older exception outranked a newer one in the files

An independent test on real processes found it. An operator closed a theatre, a later edit opened it for three days, and the fan stayed at setback. Declared exceptions always ranked before people's.

A plan that adds an exception to a schedule which has people's now puts a mark, `("declared", dates, hours)`, at the end of its bag. The mark gives the exception its place among the orders, and goes when no order is older.
As a tuple it needs no code for failover, backup or restore. A warning in `plan` was passed over, since the manual says that the newest wins. Putting the mark by a transaction would lose it in a failover.

It needs cluster version 5. Exceptions that were declared earlier keep their rank. `ScheduleExceptionsTest#theNewestWinsThroughAFailoverAnEditAndARestoreWhereverItComesFrom` shows it.

It was also suspected that an equal exception which is put again does not become the newest. It does, and did before.
