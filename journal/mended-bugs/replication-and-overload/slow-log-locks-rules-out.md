# Rules stayed out after a slow log

**How it showed.** Minutes after 20 s of slow disks, the busiest rooms' rules served nothing.

**Cause.** Their sensors were blamed for changing faster than a round, and had to be steady for up to 7 s.

**Fix.** A machine's recovery gives the rule a trial. See [the design](../../decisions/overload/penalties.md).

**Test.** `AfterABadDayTest`.
