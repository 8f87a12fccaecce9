# A gateway that fell behind never caught up

**How it showed.** One process served 12 cells on a tenth of a core, and kept up with 40 presses a second. After a backlog its commits fell to none, and locks lasted over a minute.

**Cause.** A called device listens only for moments. A gateway whose loop is late misses them, counts the try as lost and calls again, which makes it later still. It also took
those devices for silent. Leaders went on starting rounds as fast as the channel could carry them, since nothing told them that the gateway was the limit.

**Fix.** The gateway times a turn of its own loop (`Strain`), and reports a level. Each level halves the rounds that a leader has under way in its cells, and
then spaces them out. `safety` does not wait. While the loop lags, no try counts towards a device's silence. The measure is a turn's length and not a timer's lateness, so a quota that only freezes the loop now and then raises nothing.

| share of a core | commits a second, in each 15 s after the backlog | longest lock |
|---|---|---|
| 0.1 | 37, 64, 80, 40, 40 | 10 s |
| 0.08 | 27, 56, 57, 63, 58 | 10 s |
| 0.06 | 70, 70, 40, 40, 40 | 9 s |
| 0.06, on crowded cores | 8, 34, 36, 30, 34 | 15 s |

Each is one run of the bug's script, which only the last failed. That one and the first two shared six cores with a fourth cluster.

Three later runs, one at each share, all passed: they were back at 40 a second within a minute, with no lock over 5 s.

**Still open.** In the run on crowded cores the work levels off below the 40 a second that are offered, so the backlog stays. A firing that has waited has probably lost the vote in its report, and so costs more than a fresh one.
The runs at the peak with blackouts, on 16 and 32 cores, have not been repeated.

**Cost.** One field in a gateway's batches. A gateway or leader of 0.2.0 neither sends nor heeds it. Work that waits too long for a strained gateway is shed, with a result that says so.

**Test.** `StrainTest`, and `CrowdedCellTest.aGatewayThatIsShortOfTimeIsGivenFewRoundsButEverySafetyOneAndThenAllTheRest`.

**Still open at the peak.** With every other fix in, `checks/independent/run --peak --blackouts --seed 9201` on 32 idle cores passed 38 of 44. It served the full rate until the first
blackout, and then 303 firings a second over 223 s of faults. That is less than the 700 that 0.2.0 had on this seed, though the check has since gained faults, so the two are not like for like. Once the last
fault ended it rose to 1,149 a second within 12 s, and then the load ended. It had not settled 100 s later. 8,099 parts and 38,812 locks were late, one part by 195 s.

The cause is not traced. Of the aborted firings 703,400 were `nok` and 332,511 `unreachable`, against 316,421 commits. Gateways logged 235 TLS handshakes that timed out, and leaders said 105 times that they were
short of processor time, so [overloaded-leader-does-less](bug-overloaded-leader-does-less.md) may be part of it. It needs the whole machine for ten minutes, so the build has no test of it.
