# A wide read was neither served nor refused

**Found by.** The review of 0.2.0.

**How it showed.** A rule that read 90 far sensors ran to its deadline each time, and blamed a healthy one.

**Cause.** The estimate for sensors' votes left out the slowest path, so the round seemed to fit its two seconds.

**Fix.** `VotingTime` allows for the unluckiest device. The rule still cannot commit, and its result now names the cell and what to do.

Unless it was a `safety` rule, only its aborts said so. Now its cell gets a `crowded` alarm with the same text, and `rouse plan` warns of any rule of 16 devices or more.

**Tried, to make it commit.** Three hops at 20% loss pass half of the calls and half of the votes. In a trace of 90 sensors the wake channel was always busy, and about 70 votes came in a second. So the first are stale before the last have come.

| | result |
|---|---|
| Two copies of each vote | With 75 sensors, 16 firings went unserved in six runs, and not 28. With 90, or 100 where frames collide, none committed. Not kept. |
| [Reservations](bug-jammed-far-cell-misses-firings.md) for the 100 | None committed. |

The test's case leaves next to no room for any protocol. Its 100 votes take about 195 frames, and each needs about 9 ms to itself: 1.75 s of the 1.9 s that a vote may age, before any call is lost or anything is asked.

**Still open.** The rough seeds demand that such a rule is served, and fail. `WideRulesTest.aReadOfAHundredFarSensorsIsServed` is expected to fail.

**Cost.** After one such round has run out of time, its like are turned away for 30 s.

**Test.** `WideRulesTest.aReadOfTooManySensorsBlamesNoHealthyOne`, and `CrowdedCellTest.sensorsThatAreUnlikelyToFitTwoSecondsAreNamedAsTheCause`. For the warnings, `CrowdedCellTest.aRoundThatIsTooWideForItsCellRaisesAnAlarmButNotOneWhoseDeadlineIsOnlyShort` and `DailyWorkTest`.

**The breaker blamed a healthy sensor too.** After three such rounds it took whichever sensor was being asked at the deadline for the culprit, and recorded `unreachable` while it pinged that one.
It no longer doubts a device whose vote was late in a round that is too wide for its cell.

## Rough seeds that fail on it

All three have the worst links. In each, a round runs to its deadline of 5 s, and later ones are turned away or held back. `WideRulesTest` expects them to fail.

| seed | the rule needs, in one cell | radio |
|---|---|---|
| 3006 | 48 sensors | Frames collide, three pairs in ten are hidden, losses come in bursts, and a fifth of the frames come late. |
| 3017 | 125 dampers, at `safety` | Frames collide. |
| 9800107 | 82 sensors | A call takes 50 ms. A bystander's part there also [showed late](bug-applied-shown-late.md), at 5.3 s. |
