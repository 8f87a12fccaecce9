# A transaction read a setting's old value after its change had committed

An independent test on real processes found it: four presses of "+1" added 3, and 11 of 45 reads after a `set` were stale.

## The cause

A change writes an order. The value is another tuple, which a later transaction wrote, at most once a second after a burst of 32. Nothing ordered a reader of the value against the order.

## The fix

`SettingReads` treats a look at the value as a read of all the orders. A branch queues while another transaction is changing the bag, or while the value does not follow from the orders and the clock.
It then holds the orders as dead ends, so a change comes after it. Without that, a slow reader of the old value saw the other tuples of the change.

The spacing had to go, since readers now wait for it. It was there to slow rules that set each other off through a setting. The value's commit now carries its order's cascade, so the ordinary throttle does that, with its alarm.
A loop's step now checks the settings that it read.

| option | why not |
|---|---|
| Write the value in the order's commit | The commit gets ops with no lines, in answers and promises too. The clock and edits need the separate transaction anyway, and so would need this wait. |
| Work the value out as the log is applied | The history would not explain the bag. |
| Keep the spacing, and cut it short for a reader | Two rules on one setting would hurry each other for ever. |

These were judged by reading.

## The cost

A change waits for transactions that have read the old value, and so for one that is in doubt. A transaction that reads a setting below its own change of it aborts with `nok`, where it read the old value. No format changes.

All 9 cases of `SettingOrderTest` failed before.

## A rule that could no longer commit

An independent test of the upgrade found that this cost fell on rules with no warning. A `safety` rule that set a setpoint and then read it ran on 0.4.0. After the upgrade it was `blocked` when it became due, though `check`, `plan` and `apply` had found nothing.
Such a rule is now a mistake, or a warning in a site that has been in force, as `ChangedSettingTest` shows. It must be corrected before the upgrade. Schedules are not checked, since an order for another date changes no value and commits.
