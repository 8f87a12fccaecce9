# A restless sensor pays for votes that nobody uses (open)

**How it showed.** At a round trip of 700 ms between coordinators, a rule on a reading that changes every second never commits. In ten minutes its sensor spent 1.7 days' allowance beyond its reports, and its valves 0.06.

**Cause.** The rule is held back after a few tries, which spares the valves. The sensor goes on being locked and called for each reading, probably for the vote that it sends with its report. No ration books that.

**Tried.** Nothing.

**Test.** `PacingLimitsTest.aRestlessSensorKeepsToTheBatteryTableThoughCoordinatorsAreFarApart` is expected to fail.
