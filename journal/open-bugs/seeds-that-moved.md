# Three seeds stopped failing with no known fix

They were played again on the commits of their sweeps, where they still fail, and their records were read.

| Seed | Commit | Check | What the record shows |
|---|---|---|---|
| 10407169 | `f2c0483b` | `no-match-forgotten` | The rule takes a tuple beside a reading, and its last attempts are `superseded`. The check still wanted a firing. That looks like [superseded tuples that seem forgotten](../mended-bugs/holds-and-stages/superseded-tuples-seem-forgotten.md), and was not traced further. |
| 10400377 | `f2c0483b` | `no-progress` | A device of 0.3 µA with no receiver had spent 2.2 days' allowance. After two failed probes, the rest ended with `budget`. |
| 10104984 | `cc4abc46` | `no-progress`, `battery-bound` | Another such device had spent 1.19 days' allowance, which is 260 µC more than the check allowed. Every probe ended with `budget`. The overrun is not traced. |

Seed 85000222 is a later one of the second kind, and was traced. Eight rules and a client contend for such a device, where one failed round costs 0.02 of a day. Its waste reached 0.54, and
the client's breaker then held it back for 24 minutes. That is [the limit at small allowances](../mended-bugs/batteries/long-lockout.md). The check `no-progress` has no excuse for it, so such seeds still fail.
