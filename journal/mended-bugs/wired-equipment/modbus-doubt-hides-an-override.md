# A write that was in doubt was made over a later stop at the panel

**Found by.** A tester of the clients and connectors, by reading.

**Showed.** A drive refused a committed write. After a restart of the gateway, or one unanswered request, a stop at its panel raised no override, and was written over once the drive took writes. So it was while such a write waited for a lease, after the drive had restarted, and for the end of a hold.

**Cause.** A register with a write in doubt was not watched at all, and the doubt lasted until the write was accepted. A point that a restarted drive had forgotten was likewise excused for as long as its part was open.

**Fix.** A doubt excuses only the values that may have been written, which the gateway's file now lists. A forgotten point is excused only while it shows what it showed after the gap. A value in doubt that stood and was then changed counts as overridden.

**Not taken.** Clearing the doubt on disk after each refusal would cost two syncs for each try, and do nothing for a lost answer.

**Cost.** A drive that changes its own setpoint a second time while it starts, before it takes the commit, shows `override`.

**Tests.** `OverrideTest`: `aWriteThatHasLongBeenRefusedIsNotMadeOverALaterStop` and the three after it.
