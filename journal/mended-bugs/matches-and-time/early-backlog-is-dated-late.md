# A backlog from before a gateway's start is dated late

**Found by** a review, by reading.

**Showed.** On real processes, a fridge was too warm for 20 s while its gateway was down. The bridge then delivered its reports with their times, and a limit with a delay of 10 s raised no alarm.

**Cause.** Sample times never go back, and the gateway's start is a sample. So all the reports are dated at that start.

**Fix.** Such a sample says how long before its date it was made, and limit alarms go by that. See [the design](../../decisions/wired-equipment/mqtt-reports-go-by-their-time.md).

**Tests.** The case of this name, and `LateReportsTest.anExcursionBeforeTheGatewayListensAgainCountsAsItHappened`.
