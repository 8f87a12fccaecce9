# A sensor was blamed for a slow gateway

**How it showed.** [On separate machines](../../runs/health-system-in-turns.md), a host took half the time of one machine of gateways for 30 s. Its busiest rooms then stayed unserved for 25 s more, some until the load ended.
Each attempt ended as `nok`, and woke no device. The rest of their cells were served as usual, and no check of progress failed.

**Cause.** Slow rounds had opened the rules' breakers, and the suspect was the sensor, whose reading "changes faster than devices vote". It must then be steady for 2 s, which such a room never is.
[A machine's recovery gives the rule a trial](../../decisions/overload/penalties.md#the-breaker). But a gateway was a suspect only if it missed two heartbeats, or could not keep up.
One that stalls briefly again and again, or has a slow link, did neither.

**Fix.** The leader already measures the delay that a gateway adds, whatever its cause, to choose between a cell's two. That is now a suspect too. It stops no round, and its end is a recovery.

Six rooms on the virtual clock, after 40 s of trouble. These are the changes that went unserved from 10 s after its end, of about 180. In the second figure the log was slow too, for the first 20 s.

| trouble | before | after |
|---|---|---|
| Frozen for 300 ms in each 305 | 107, 89 | 0, 0 |
| Frozen for 150 ms in each 153 | 36, 52 | 0, 0 |
| 700 ms each way to the leader | 54, 0 | 0, 0 |
| 70% loss on the link to the radio | 0, 18 | 0, 0 |

Five other troubles lost none in either. The real run was not repeated, since nobody can order a host's stalls, so that this was its cause rests on the likeness of the records.

**What is left.** Only the shard that keeps a cell measures its gateway. And the test first had a third of the usual battery allowance. One sensor then spent 1.3 days of it, and later missed matches. I take that for its rationing of reports, which is meant.

**Test.** `AfterABadDayTest.busyRoomsAreServedAgainWithinTenSecondsOfASlowGatewaysRecovery`.
