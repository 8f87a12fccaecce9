# Sweeps of the soak after 0.4.0

Only the first had the rough seeds. The others were run with `--skip-rough`.

| Build | Seeds | Failed |
|---|---|---|
| `85925010` | 6,000 from 84000001 | 19, of which 7 were rough |
| That, with the first fixes for [held-back](../mended-bugs/matches-and-time/held-back.md) | 5,000 from 85000001 | 8 |
| `e4072a1e` | 20,000 from 86000001 | 24 |
| `83ec5ee3` | 5,000 from 87000001 | 4 |

Seeds 84000173, 84000202 and 84000816 failed `no-progress` because a `safety` stage waited for a person, and lesser puts waited with it. A seed that ends so is now played again with an operator who acknowledges `dropped`.
That holds too if `no-bag-blocked` names only the bags that the stage is owed, as 84000816 later did. The second play must pass every check.
Seeds 87003539 and 87004248 were [two](../mended-bugs/matches-and-time/superseded-event-frees-an-older-one.md) [bugs](../mended-bugs/holds-and-stages/first-word-ends-a-safety-put.md), now mended.
Seeds 86015321 and 86016641 pass since [the fix for a restarted sensor](../mended-bugs/matches-and-time/new-match-after-a-restart-is-superseded.md), and were not traced.

These were not mended, and have no test. All but the `safety-stands` seeds and 85000222 were played again at `9da551ff`.
The causes come from records and traces, and no fix has confirmed them.
Where "the check seems wrong", [it was](../decisions/testing/four-excuses-removed.md#seeds-in-which-the-check-was-wrong).

| Check | Seeds | What is known |
|---|---|---|
| `safety-stands` | 86008536 | Three readings were dated 2.65 s late, around a gateway's pause and a cut between coordinators. A later reading was placed after them, so a match from before a `safety` put held that output at another value. [No directed case shows it](../mended-bugs/holds-and-stages/late-dates-undo-a-safety-put.md). |
| | 87000616 | By its record, the `safety` commit itself took the tuple before the one that the rule then read. |
| `no-progress` | 86000888 | A `safety` rule with later stages sets itself off. It seems to owe the probed point nearly all the time. |
| | 85000222 | [The limit at small allowances](../open-bugs/seeds-that-moved.md). |
| `no-silent-miss` | 86014726 | A `safety` match was still unserved through a change of leader and a wipe of its sensor, and ended unseen. The rule committed for the next match, with no `may_have_missed`. The new leader dates the match from its takeover, which is after the blind time's start, so `MissRecorder.judgeWhatCameBefore` finds a negative length. |
| | 86015628 | The check seems wrong. A wiped sensor with a deadband read a value again. `Witness` dates that reading by its first sample, and so gives its commit to an earlier stretch. |
| `no-false-miss` | 86002917 | The same. |
| | 86018852 | A wiped sensor's boot was dated 3.8 s before its first reading. `LineHistory.isBlindAt` allows a second, so the old value passed for observed, and a `when for` got a false `missed`. |
| | 86001139 | The check seems wrong. A token's `put` took 7 s to commit. Rules see it from its proposal, but without a stale vote the check dates it by its decision. |
| `held-together` | 86002687 | One coordinator was paused while the other two restarted. It then led with a steady clock that had lost 2 s, and took that for having kept up. Two holds of 5 s ended together, 2 s late, with no alarm `apart`. A longer pause would probably lose more. |
| `no-match-forgotten` | 86010852 | [Readings that an outage dated too early](../mended-bugs/matches-and-time/new-match-after-a-restart-is-superseded.md). |
| `fresh-votes` | 86000335 | A reading had been false for 96 ms longer than its vote's reported age of 74 s. The proposer's date was a day ahead and the others restarted, so it is probably [vote-age-told-too-low](../mended-bugs/transactions/vote-age-told-too-low.md). |
| `honest-doubt` | 86012289 | A rule committed just after one alternative's sensor restarted. `judgeWhatCameBefore` does not wait for the healthy alternative's answer, and records a needless `may_have_missed`. |
| | 84000890 | The check seems wrong. A `when for` with a `none` of events may have run out, counting from before its device's first join. The check allows for a first join only where it can work out the rule's matches. |
| `alarms-kept` | 86019486 | The check seems wrong. The alarm shows a counter from a store bag. Rouse takes each value for another alarm, and the check does not. |
| `one-result` | 86000389 | The check seems wrong. The attempt began 2.5 s before the run's end, but is dated by a lock of the same number from before its device's power cut. |

These pass at `9da551ff`. No fix was identified, so their timing may only have moved.

| Check | Seeds |
|---|---|
| `alarms-kept` | 84003177, 85000650 and 85003899, whose alarms have a reading that is compared with `!=`, which the check now takes for a name. Also 86005830, 86007483, 86012877 and 86014536. |
| `no-match-forgotten` | 86003099, which has the cause of 86010852. |
| `honest-doubt` | 85003327, untraced. It fails at `e4072a1e`. |
| `shown-in-time` | 86017083, untraced. It fails at `e4072a1e`. |
