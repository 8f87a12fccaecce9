# A busy door stopped opening

**How it showed.** At three badges a second a door stopped opening after 18 minutes, and opened for none of 14 people after the crowd had gone.

**Cause.** Events were refused outright above a level of 2.6, and the level falls by only 0.17 in an hour.

**Fix.** Small rules on events are outside the ration, and other work is spaced out instead of stopped. See [the design](../../decisions/overload/penalties.md).

**Test.** `LastingLoadTest`.
