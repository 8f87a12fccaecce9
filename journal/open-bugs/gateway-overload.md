# A gateway that fell behind never caught up

**Found by.** The review of 0.2.0, and at the peak the independent check.

**How it showed.** One process served 12 cells on a tenth of a core, and kept up with 40 presses a second. After a backlog its commits fell to none, and locks lasted over a minute.
At the peak, `checks/independent/run --peak --blackouts --seed 9201` on 32 idle cores served the full rate until the first blackout, and then 303 firings a second over 223 s of faults.
8,099 parts and 38,812 locks were late, and it had not settled 100 s after its load ended. A second run served 201.

## The causes

| cause | evidence | fix |
|---|---|---|
| Nothing told leaders that the gateway was the limit. A late gateway misses the devices that it has called, tries again, and takes them for silent. | The 12 cells | It reports a level of strain, and each level halves the rounds under way. `safety` does not wait. While it lags, no try counts towards silence. |
| The scheduler planned from timers, every 3 ms for each cell, and a plan costs the more the more is owed. Timers run after each 64 tasks, so the outcomes that would have ended the work were not read. | At the peak, plans were 86% of a gateway's loop and messages 6%. It had 31,000 parts, and 56,000 messages waited. | A plan joins the queue. |
| Strain was measured by timers too, which passed that queue. | By reading | It is timed through the queue and a reading of the sockets. |
| A loop read 256 datagrams a turn. With turns of 30 to 50 ms that was fewer than came. Frames that have waited a second are dropped, so it heard nothing, and its turns showed no strain. | With the two fixes above, one process of 100 cells committed next to nothing for 100 s after a pause. Its sockets had dropped 127,000 datagrams. | It empties the socket in each turn. |
| Each try of a rule with a backlog asked for twelve firings, which aborted together. The later ones took no turn in the cell. | 676,000 aborts were "the firing before it aborted". | After an abort a rule runs one firing, and one more for each commit. Later firings wait behind others in a full cell. |
| Each new gateway took an inherited commit for delivered, and waited up to 3.8 s for its acknowledgement. | By reading, after a run with 140 late parts. The first had been committed while its cell's gateways were killed, cut off and slowed in turn. | The shard has it press a commit that is over 4 s old. |

The leaders were not the limit at the peak: while the gateways' loops were full, most of theirs were not.

## The runs

The first fix alone, in the bug's script. The last row failed.

| share of a core | commits a second, in each 15 s after the backlog | longest lock |
|---|---|---|
| 0.1 | 37, 64, 80, 40, 40 | 10 s |
| 0.08 | 27, 56, 57, 63, 58 | 10 s |
| 0.06 | 70, 70, 40, 40, 40 | 9 s |
| 0.06, on crowded cores | 8, 34, 36, 30, 34 | 15 s |

With all the fixes it passed at each share, with locks of at most 5, 11 and 8 s.

These are `--peak --blackouts --seed 9201` cut down to 12 cores of a busy machine, with 50 gateways in a process and five coordinators, as at the peak.

| cells, firings a second | fixes | result |
|---|---|---|
| 100, 667 | without the socket, the turns and the old commits | Every stretch was served, and no lock was late. 140 parts were. |
| 100, 667 | all | 44 of 44, at 600 firings a second over 219 s of faults |
| 150, 1,000 | all | No core was idle even before the faults. Both time bounds held, and it settled. But leaders took over 30 s to return after the power cut, which ended the coordinators' brief faults early, and 31%, 66% and 75% of the presses were in time in the three stretches. |

One process with 100 cells and 1,000 firings a second, which is three times its load at the peak, caught up within 50 s after a pause of 10 s. Some limits were varied during that run.

The whole `--peak --blackouts --seed 9201`, at a6698c85 on 32 cores of which tests used three, committed **1,906** firings a second over 289 s of faults, and kept the bound on actions. It passed 39 of 44;
[the list of runs](../decisions/testing/independent-check.md#after-their-finds-were-mended) has the other five.

## What was tried and not kept

- Starting each rule at three firings under a new leader. A busy door's first events then queue for the radio.
- Counting a round against its cell for longer than 2 s, halving a cell's room, and other limits for strain. None was clearly better in one run each.

## Buildings that went round

Coordinators that shared too few cores handed their buildings round. A follower looks fit because it has little to do, and each hand-over aborts what is undecided.
The run of 150 cells had 33 such rests in its first three and a half minutes. Resting less readily was rejected: it would also keep a leader that is really slow.

Now a node's heartbeat says how long its tasks waited if it was starved within 15 s of a take-over. A node that has handed over in the last five minutes does not count on those that fared about as badly as it does (`FailedHandovers`).
On the virtual clock, with whoever leads starved, a building changed leader 40 times in 100 s. It now does so at most five times among three nodes and seven among five, and then stays. The run of 150 cells was not repeated.
A machine that lacks the cores for its load still serves late, which no choice of leader can mend.

The price is that a node which is really slow keeps its buildings for up to five minutes after such a round, unless it is four times as slow as the others were. `SharedStarvationTest` has the round, and three cases that must still hand over.

The first version counted cold starts too. In a run of the independent check on three crowded cores (seed 32101), a leader that was slowed 36 s after all had been starved at once took 9.5 s to hand over, and 98 of 113 presses were in time.
The rule is the likely cause, though the logs do not prove it. So a process's first 30 s no longer count, and 15 s of leading well clear a node's record.
The same seed then passed 44 of 44, on a less busy machine, and the slowed leader handed over in 1 s. That run restarts its nodes often and still had 24 rests, so the end of the rounds has been shown on the virtual clock only.

## Cost and tests of the gateway's fixes

**Cost.** One field in a gateway's batches. A gateway or leader of 0.2.0 neither sends nor heeds it. Work that waits too long for a strained gateway is shed, with a result that says so.
After an abort a busy rule needs eleven commits to be back at twelve firings. Devices with old commits are called at a change of gateway, though some only lacked their acknowledgement.

**Tests.** `ProcessorPressureTest`, `ThreadLoopTest.aLoopReadsAllThatHasGatheredInALongTurnBeforeItsNext`, `BrokenChainTest`, `RosterTest` and `CrowdedCellTest`. Each fix has a planted bug.

## Still open

At 930cd4c3 the peak passed all 44 checks on 32 cores. On 16 cores it failed twice, at 591 and 566 firings a second, missed the time bounds and never settled.
The second run, seed 9301, committed 148 a second in the ten seconds before its first fault, and never 1,400 while its load lasted. [Neither run shows a wrong answer](../decisions/testing/independent-check.md#the-two-peak-runs-on-16-cores).

**Why it did not settle.** Two things, one after the other.

1. The presses that could not be served wait in their buttons. With seed 9202 they drained at up to 2,800 a second, and most were gone two minutes after the load ended. Seed 9301 was stopped while it was still draining.
2. Rules stayed paced. With seed 9202, 588 of the 5,700 buttons' rules still committed more than 220 s after the load had ended, and one was "held back for 1254 s".
   The two whose records were read had failed many times: a vote did not come, a shard did not answer, the leader changed, or they gave way at the counter. Each round that woke a device was real waste.

`Troubles` keeps a rule from waking devices while a rival lasts or its cell is crowded. By reading, a round that lacks a vote only because a node is slow, at a moment when the cell reports no strain, looks like one on a lossy path, and counts against the rule.
On the virtual clock, with the gateway and all coordinators on a tenth of a core for two minutes, 14 of 60 rules, whose fans have 2 µA, were still turned away with `budget` half a minute later.
Pacing is not the only delay. With allowances that paced nobody, every rule had committed again within 22 s in one run, but at a later commit eight had not within 40 s, while the backlog drained. That was not traced.

**Not mended.** Forgiving that waste would break the battery table, as in [long-lockout](../mended-bugs/batteries/long-lockout.md#still-open-and-why-no-fix-is-possible). It has to be avoided instead: a rule would wake nobody while any node of its rounds is short of time.
That needs a sign from every shard and gateway of the round, and would also stop work that a slow cluster now does. It was not built.

`ShortOfTimeTest.noRuleIsHeldBackForABatteryHalfAMinuteAfterItsEnd` shows the pacing. No test in the build shows the late locks and actions.

## With the breaker

This concerns the pacing alone. A gateway or shard that is short of time is now a culprit that [the breaker](../decisions/devices/breaker.md) probes, and so is a busy cell. In `ShortOfTimeTest`, 6 of 60 rules then waited while the backlog kept the cell busy, about 80 s, and all were let go within 3 s of each other when it cleared.
That is longer than the test's half minute, so it stays the expected failure.

`benchmarks/overload gateways --cells 80 --share 0.3` shows the late actions. [Credits](../decisions/overload/credits.md) did not mend it.

## Shortages that outlast the limits

**Found by** the independent check at half the peak's size on 5 cores (`--peak --buildings 7 --cells 150 --firings 1000 --clients 16 --seed 48211 --lasting rolling`), by `benchmarks/overload` with its shortage lengthened to 40 s,
and by simulated shortages of 55 s whose record was judged without its faults. On 8 cores the half peak kept every limit on locks, commands and holds before any of these fixes (seed 72001).

| how it showed | cause | fix | test |
|---|---|---|---|
| Two long holds ended 21 and 23 s late. Their devices had lost power. | The release that ends a hold waited for a turn like new work, and was shed. | It takes its turn at once. | `ShedWorkTest`: 25 s late before |
| 196,000 firings were shed, beside 260,000 commits. | Each waiting rule was refused every 4 s, and each refusal is logged and kept. | `ShedRules`: it stands aside, and is called back as fast as others are served. | `ShedWorkTest`: 776 refusals in a minute before, about 160 after |
| 31 matches had no result in 30 s, with coordinators at a quarter. | A report waited 20 s at its gateway, its firing 4 s for a turn, and the log took the rest. | A firing whose match is 15 s old and has no result is refused at once if its leader has no time for it. | `LongShortageTest` |
| Simulated coordinators at a tenth spent about two fifths of their time on probes and detours, and locks lasted 31 to 50 s. | A late echo counted as none. A probe that came back late through a relay moved a working route there. | A route is in doubt only from when its echo last moved on, and an outdated probe moves nothing. The longest lock was then 14 s. | `MeshRouteTest` |
| Locks of 27 s, with real gateways at three tenths. | By reading, the few unasked frames that a starved gateway opens went to new reports, and not to devices that asked for an outcome. | A device that has been passed over for 2.5 s is heard. In a simulation at a fifth, the longest lock fell from 40 to 16 s. | `FrameQuotaTest` |

**Not kept.** Passing reports on after 12 s in place of 20. Coordinators at an eighth then served 17% of the load, where `StarvedCampusTest` asks for 20%.

**Cost.** While a shortage lasts, a shed rule is tried as rarely as every 24 s. A starved gateway opens more frames. A link that is cut while its coordinator is slow gets its detour up to 3 s later. No format changes.

**Still open.** Below some share a node cannot even read what it is sent at rest or by devices that repeat themselves, and no admission helps.
In simulation, locks outlast 30 s with coordinators at 0.07 of what they need, and with gateways at 0.18. A gateway at 0.15 spends three quarters of its time on frames that it drops. [That has since been eased](#a-gateway-with-an-eighth-of-its-time).
`LongShortageTest` has the expected failure. `applied` also shows over 5 s late with coordinators at an eighth.

`ShortOfTimeTest` then still failed, with 6 of 60 rules held back for about 35 s. It has passed since the changes after 0.5.0, none of which aimed at it, so its timing may only have moved. Not blaming the channel for a vote that a starved gateway explains left 7, and was not kept.

**The real runs, before and after.** Each ran once, on a shared machine.

| run | before | after |
|---|---|---|
| `benchmarks/overload coordinators --cells 150`, for 40 s. The quarter was 0.50 cores before and 0.58 after. | `no-match-forgotten` failed 31 times. 29 commits a second; longest lock 18 s. | No check failed. 50 commits a second; longest lock 14 s. |
| The half peak on 5 cores | 7 checks failed: 35 late locks, no late command, 2 late holds. 524 commits a second. | **10 failed:** 1 late lock, 28 late commands, 1 late hold. 417 commits a second. |

Both runs on 5 cores settled. The second had other changes too, and was slower even before its first fault. The three late commands that were read had been committed just before all gateways were killed, and came about 20 s after those had started again.
Its late hold was released at once, but the device did not vote. Neither was traced. It also superseded presses that were up to 6 s or more newer than a `safety` put in another building, which was not traced either.

## A gateway with an eighth of its time

`LongShortageTest` leaves each of two gateways 1,650 µs a second. Counting the charges showed where they went: 890 on frames, 510 on the leader's messages and 220 on its own.
**Half of the frames were those of the cell that it only backs up.** The scheduler ran once in three seconds, so each call had long ended when its frame followed. And in some runs strain was never reported, since that took
two finished turns and the second never finished.

Seeds 2 to 9 were for trying, and 11 to 20 for the figures. Each cell is the longest lock in seconds, against a limit of 30.

| lever | seeds | longest locks | kept |
|---|---|---|---|
| None | 1 | 55 | |
| Devices repeat far more rarely when unanswered: 4 quick reports for 12, single copies, pauses three times as long | 1 | 55 | no. It would also slow every recovery from an outage. |
| The leader gathers its items; the gateway gathers its own; cells never change gateway; a spacing of 3 s. Each alone, or the first three. | 1 | 55 | no |
| A standby hears nothing from the first moment (a bound) | 1 | 49 | |
| **A.** A gateway that is behind sends outcomes along with its calls, as a frozen one did (`CallEscort`) | 2 to 5 | 50, 55, 55, 51 | yes |
| A, and the rarer repeats | 2 to 5 | 29, 36, 32, 40 | no |
| A, and **B.** a strained gateway mutes the radios on which it stands by | 2 to 7 | 55, 40, 56, 31, 37, 56 | yes |
| A, B, and **C.** a turn counts towards strain every 400 ms while it lasts | 2 to 7 | 29, 27, 27, 29, 28, 30.4 | yes |
| A to C, and **D.** lesser devices are told a spacing of four turns, which also stops their offers | 2 to 7 | 25, 21, 24, 19, 24, 28 | yes |
| A to D, with reports gathered at the gateway; or more frames opened; or a longer spacing | 2 to 9 | Means of 22 to 26, and each had one of 30 or more | no |

| share | before | A to D |
|---|---|---|
| An eighth, ten seeds | 55 to 58 s. Commands were late in all. | 15 to 30.1 s. Nine kept every limit. |
| A fifth, three seeds | 46 to 55 s; 45 to 56% served | 4 to 8 s; 61 to 73% |
| Three tenths, three seeds | 2 to 9 s; 74 to 85% | 1.2 to 1.7 s; 86 to 92% |

**Wrong guesses.** That devices had to repeat more rarely: the firmware is unchanged. And that an escort would put a late gateway further behind: without one, none of its calls is of any use.

**Where the limit is.** At an eighth the served cell's frames and the escorts' reports still take two fifths of the time, and next to nothing commits. The limits are kept only just, and whether one seed keeps them is close to chance.
**The test's own seed still fails**, with one lock of 33 s in place of 88 locks of up to 55 s, so it stays the expected failure. A new test holds the fifth. These changes were not run on real processes.

**Cost.** The [radio's driver](../../docs/reference/radio-driver.md) has one more datagram, which it may ignore. A backup that takes over while it is strained lacks the last half second's frames.
