# Sweeps of the soak after 0.4.0

Only the first had the rough seeds. The others were run with `--skip-rough`.

| Build | Seeds | Failed |
|---|---|---|
| `85925010` | 6,000 from 84000001 | 19, of which 7 were rough |
| That, with the first fixes for [held-back](bug-held-back.md) | 5,000 from 85000001 | 8 |
| `e4072a1e` | 20,000 from 86000001 | 24 |
| `83ec5ee3` | 5,000 from 87000001 | 4 |

Seeds 84000173, 84000202 and 84000816 failed `no-progress` because a `safety` stage waited for a person, and lesser puts waited with it. A seed that ends so is now played again with an operator who acknowledges `dropped`.
Seeds 87003539 and 87004248 were [two](bug-superseded-event-frees-an-older-one.md) [bugs](bug-first-word-ends-a-safety-put.md), now mended.
Seeds 86015321 and 86016641 pass since [the fix for a restarted sensor](bug-new-match-after-a-restart-is-superseded.md), and were not traced.

These were not mended, and have no test.

| Check | Seeds | What is known |
|---|---|---|
| `safety-stands` | 86008536 | Three readings were dated 2.65 s late, around a gateway's pause and a cut between coordinators. A later reading was placed after them, so a match from before a `safety` put held that output at another value. [No directed case shows it](bug-late-dates-undo-a-safety-put.md). |
| | 87000616 | By its record, the `safety` commit itself took the tuple before the one that the rule then read. |
| `no-progress` | 86000888 | A `safety` rule with later stages sets itself off. It seems to owe the probed point nearly all the time. |
| | 85000222 | [The limit at small allowances](bug-seeds-that-moved.md). |
| `no-match-forgotten` | 86003099, 86010852 | [Readings that an outage dated too early](bug-new-match-after-a-restart-is-superseded.md). |
| `alarms-kept` | 84003177, 85000650, 85003899 | The alarm has a reading that is compared with `!=`. Rouse takes each value for another alarm, and the check does not. |
| | 86005830, 86007483, 86012877, 86014536, 86019486 | The same message. Not read. |
| `one-result` | 86000389 | The attempt was still under way, within its deadline, when the short calm ended. |
| `no-false-miss` | 86001139, 86002917, 86018852 | Untraced. |
| `no-silent-miss` | 86014726, 86015628 | Untraced. |
| `honest-doubt` | 84000890, 85003327, 86012289 | Untraced. |
| `fresh-votes` | 86000335 | A vote of 74 s was reported 96 ms too young. Untraced. |
| `held-together`; `shown-in-time` | 86002687; 86017083 | Untraced. |
