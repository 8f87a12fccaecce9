# A second reading of the tests that changed before 0.5.0

Someone who had written none of these changes read each against the manual. A change had to be as strict as before, or be demanded by a change of promise.

## What [the last review](changed-tests-of-stages-and-plant.md) left unread

| Change | Verdict |
|---|---|
| `then-order` excuses early work only for a stage that awaits a proof (`77fa210fb`). | Stricter. Both sides have a record in `ProofsKeptTest`. |
| `left-out` wants `if able` on each line of that device and stage. | Stricter, with three spoiled records. |
| `no-rule-starved` gives a rationed `manual` or `safety` rule two minutes. | Stricter than five, and what the manual says. |
| `true-health` wants an order for each time out of service. | Stricter, but less than the review says: an order that is long over excuses any later spell of its length. `out-of-service`, which came afterward, demands an order for every moment, so nothing was changed. |
| `HeldStagesTest`'s seven moments (`d34000e47`). | Stricter. They had all been the decision itself. That the decision's time equals the calm run's shows that each fault comes after it. |
| `held-together` lets a stage start once an absent device is left behind (`abda05750`). | Demanded by `if able`. It moves only the earliest start, and needs both the words and a logged absence, which `true-absence` judges. Only the missing absence had a spoiled record. **Tightened:** the missing words have one too. |
| `SwampedCellTest` allows five late firings after a blackout (`8f2035774`). | It is a new test, and its limit lies between the four with the fix and the nine without. But a badge that was never served counted as merely late. **Tightened:** every badge must be admitted. It has one seed. |
| `LongShortageTest`'s case of coordinators became an expected failure (`3be2174cf`). | That took a failing test out of CI without a mend, which was wrong, though it kept the limits on locks and commands. `366e44ba0` undid it, and the case demands all that it first did. No cause was mended, and [one seed of three](../decisions/overload/one-intake.md) still left a match untried, so its pass proves little. |
| `TestAgreesWithSimTest` expects no firing of the shard's own chores. | Those are no rules, so a rule test cannot name them. |

## Changes made since

| Change | Verdict |
|---|---|
| `priority-array` and `final-bags` accept a snapshot with all that is owed (`bf9ac71e8`). | Demanded by the mend. Each excuse needs a left-out command to that output. They now also report a released hold that comes back, but not on a device of any interlock, which is wider than the promise's exception. That finding has no spoiled record. |
| `no-early-events` wants no record for an event that an `if` rules out (`4f089fba3`). | As the manual says. `EarlyEventChecksTest` still catches a discard with no record. |
| `one-result` lets an event be superseded by the rules' texts. | As the manual says: it speaks of rules, and not of commits. |
| `held-together` dates a way out from its `unproven` record. | As promised. |
| `held-together` widens its margin under a slow gateway, by a second at most. | The manual has that condition. But any gateway of the site counted. **Tightened:** only the device's own, or its backup. Both seeds still pass. |
| `no-bag-blocked` counts the bags of a refused `safety` stage as held. | Right for outputs, but it took in store bags too. **Tightened:** only devices. Its seed still passes. |
| `battery-bound` knows the rules that an edit added (`941a0df71`). | Right, and it has a spoiled record. |
| A muted radio passes no frames in simulation (`049ee0eca`). | The stand-in follows a new datagram. No limit or price changed, and the case at an eighth still fails. The new case at a fifth holds only for a driver that obeys that datagram, which it need not. |
| `BadRadioLinkTest` (`a8f5288cf`). | Stricter: two marks went, and nine commits in ten are demanded. |
| `honest-doubt` counts a match as recent if one of its readings came in the last 45 s (`e85d50524`). | Right, since a record cannot come before its last reading. The sensor that it names must still have been unheard since that match began. |

Neither that nor the five changes of `4f089fba3` came with a spoiled record that shows where its excuse ends.

## A second reading

A third person, who had written none of it, read the later changes, the four tightenings above, and the
[changes to the promise check](promise-check-of-0.5.0.md#where-the-check-was-wrong). Only the verdict on `no-bag-blocked` rests on runs.

### The simulation's checks

| Change | Verdict |
|---|---|
| `then-order` judges a superseded command of a course that was given up (`d586d5124`). | As strict. The record alone excuses nothing: a later write must exist, and is judged like any other. |
| The merge keeps a health where it last stood (`27516985f`). | As strict. No line or time changes, only the order within an instant. That order would still be wrong if the last replica's part ended inside the instant. |
| `proofs` counts a left-out device's lock from when it was taken (`27516985f`). | **Weaker.** A shard that asks a left-out device during the wait now passes, if it frees it within 2 s and a sleeper's period. "A wait locks nothing" forbids that. The merge turns a claimed offer into a lock, so the check cannot tell asked from unasked. |
| `no-bag-blocked` counts a device as held until `dropped` is acknowledged (`27516985f`). | Needed, and too wide. **Tightened:** neither this excuse nor that of a refused stage covers a `safety` attempt, which has a spoiled record. A lesser attempt is still excused if it only reads the device, or commands another of its points. |
| `once-a-match` counts an uncovered hold (`f0eb9e00c`). | As strict. The device must really have moved to a hold against the line between the commits. It has no spoiled record. |
| `no-early-events` skips events that fit no `get` of `when` (`f0eb9e00c`). | As strict. Such an event triggers nothing, and the count of discards already left it out. It has no spoiled record. |
| `honest-doubt` counts a match whose reading came lately (`e85d50524`). | The first reading stands. For 45 s after a late reading, any silence or coordinator's fault since that match began excuses a doubt, even one about a newer match. |
| `ReplayedPlant.settler` starts at its commit (`e65cab083`). | The same answer. Writes are in the order of commits, and those that it skips could pass its filter only if a follow-up were dated before its own commit. |
| The four tightenings (`b22c57533`, `3e423a4dc`). | Each only adds a demand or removes an excuse. The two of `b22c57533` have no spoiled record. |

The excuse of `no-bag-blocked` was suspected of hiding the bug that `b2c8f015f` mended, since `--plant` 113701806 passed after both. It does not:

| seed | mend | excuse | result |
|---|---|---|---|
| 113701806 | no | no | Fails `no-bag-blocked`. |
| 113701806 | yes | no | Fails, with the very same transactions. A jam kept the stage back, and `normal` puts waited behind it. |
| 113701806 | no | yes | Passes. |
| 113700277, which found that bug | no | yes | Fails `then-order`. |

### The promise check

| Change | Verdict |
|---|---|
| `left-out-is-told` wants the alarm until the newer commit. | As promised, with a spoiled record. |
| `outputs-follow-the-log` lets a snapshot carry out what is owed. | That much is promised, and is stricter for puts. But it is **weaker** in another way: any snapshot after a device's first command now ends the check of its moves' order, where only a wipe did. So a device that kept its memory, and was wrongly given a snapshot that skips commands, passes if it ends right. Only a wipe, a first join or a recovery should count. |
| `released-holds-stay-gone` lost an excuse, and `one-course-runs` reads the whole bag. | Stricter. |
| The sensor that all clients read has 600 µA, a hundred times the default. | **A changed workload.** The old demand contradicted the manual, and the share that must commit is the same. But that sensor no longer runs out under faults, so a wrong answer from a spent sensor would go unseen. `budget-is-earned` also still assumes the default for it. Keeping the default, and leaving earned refusals out of the share, would be as strict. |
| `full-radio` resets its latches. | It only tidies up, after its own demands. |
| `forced-recovery` forces a lone survivor again, and waits 30 s for a refusal. | Demanded by the manual's new step, and no promise limits that wait. The pause and the tuple are now read with all three running, so a survivor that lost them in its last restart would pass. |

## Not read by anybody else

The second tightening of `no-bag-blocked`, which only removes an excuse.

## Taken back

Two changes that this reading found weaker were taken back, so their false failures can return.

- `proofs` counts a left-out device's lock from the commit again. `--plant` 413700747 fails it.
- The sensor that all clients read has the default allowance again. A whole `--drills` can then fail `enough-commits`.

`outputs-follow-the-log`, `forced-recovery` and `no-bag-blocked` keep the gaps that are named above.
