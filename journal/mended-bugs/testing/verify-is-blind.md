# `rouse verify` passed what it should have failed

**How it showed.** By reading, and because bugs that scripts showed passed `rouse verify`.

| excuse | now |
|---|---|
| `fresh-votes` was off in any run with a fault. | It is always on. The record has a decision's time and not its proposal's, so the time counts only up to the start of a fault of coordinators that was in force at the decision. Faults of devices and gateways excuse nothing. `IsolationCheckTest` has both. |
| One failed try of any kind excused a later stage for good. | Only a `nok` does, or a device that is out of charge. `ThenTest.theCheckFindsAStageThatCameEarlyTwiceOrNever` has a stage that is tried once. |
| Nothing checks the 5 s for showing `applied`. | `shown-in-time` does, but for the cases of what it found: [applied-shown-late](../../open-bugs/applied-shown-late.md). |

The excuses in `pending-until-applied`, `once-a-match`, `no-match-forgotten`, `no-silent-miss` and `battery-bound` each hid one bug, and are in those bugs' files.

**What failed.** Excusing only a follow-up that itself ended with `budget` failed seed 1738, where a device with an allowance of 0.1 µA had stopped listening and was `unreachable`.

**Still excused.** `fresh-votes` cannot see a sample that came after a fault of coordinators had begun, however old it was at the commit.

**Cost.** None to the product.
