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
| [Reservations](../mended-bugs/radio/jammed-far-cell-misses-firings.md) for the 100 | None committed. |

The test's case leaves next to no room for any protocol. Its 100 votes take about 195 frames, and each needs about 9 ms to itself: 1.75 s of the 1.9 s that a vote may age, before any call is lost or anything is asked.

**Still open.** The rough seeds demand that such a rule is served, and fail. `WideRulesTest.aReadOfAHundredFarSensorsIsServed` is expected to fail.

**Cost.** After one such round has run out of time, its like are turned away for 30 s.

**Test.** `WideRulesTest.aReadOfTooManySensorsBlamesNoHealthyOne`, and `CrowdedCellTest.sensorsThatAreUnlikelyToFitTwoSecondsAreNamedAsTheCause`. For the warnings, `CrowdedCellTest.aRoundThatIsTooWideForItsCellRaisesAnAlarmButNotOneWhoseDeadlineIsOnlyShort` and `DailyWorkTest`.

**The breaker blamed a healthy sensor too.** After three such rounds it took whichever sensor was being asked at the deadline for the culprit, and recorded `unreachable` while it pinged that one.
It no longer doubts a device whose vote was late in a round that is too wide for its cell.

## Rough seeds that fail on it

All three have the worst links. In each, a round runs to its deadline of 5 s, and later ones are turned away or held back. `WideRulesTest` expects them to fail. Seed 3006 [now fails another limit too](rough-seeds.md), so 3934, with 55 sensors on the same radio, stands in for it there.

| seed | the rule needs, in one cell | radio |
|---|---|---|
| 3006 | 48 sensors | Frames collide, three pairs in ten are hidden, losses come in bursts, and a fifth of the frames come late. |
| 3017 | 125 dampers, at `safety` | Frames collide. |
| 9800107 | 82 sensors | A call takes 50 ms. A bystander's part there also [showed late](applied-shown-late.md), at 5.3 s. |

## Refusals

Seed 3017 is [served now](collisions-collapse-a-cell.md#traced-frame-by-frame). The refusals of the others had three faults.

| fault | now |
|---|---|
| A read that the estimate let pass, and whose votes kept going stale, blamed a healthy sensor and raised no alarm. | Once all have answered and three or more are being asked again, the result names the cell and `crowded` is raised. |
| One unlucky round shut out a read that mostly fits, for 30 s. | If the channel has the time for its votes, the first refusal lasts 8 s. |
| A hopeless read was tried until its breaker opened, and its results then said `budget`. | After a second failure in which all answered, it is refused with its cause for 120 s. |

`ShortOfAirtimeTest.aReadThatIsTooWideIsRefusedWithAnAlarmAndSeldomTriedAgain` shows the last. The first two have no test of their own. Reads near the limit still end in `budget` at times.

**What the channel could carry.** Three hops that each lose a fifth pass 0.51 of the frames, so a question and its answer both arrive 0.26 of the time.

| | a vote takes | votes in 1.9 s |
|---|---|---|
| Any protocol: the votes' own 4.8 hops of 2.2 ms | 10.5 ms | 181 |
| Each is called by name, eight to a call of 28 ms | 13 ms | 142 |
| The same with slow calls, of 66 ms | 31 ms | 60 |
| Frames collide, and each try has its 8.5 ms alone | 33 ms | 58 |

The unluckiest sensor adds about half a second. Rough seeds read up to 100 in a cell, which is beyond the last two rows but not the first. So they are not shown to be beyond every protocol, and `slow-recovery` still demands them.
