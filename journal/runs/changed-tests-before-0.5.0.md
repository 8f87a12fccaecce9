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

## Not read by anybody else

The four tightenings above, and the [changes to the promise check](promise-check-of-0.5.0.md#where-the-check-was-wrong).
