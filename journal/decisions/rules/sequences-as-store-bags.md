# Aggregates, loops and settings are store bags

## The problem

Six ordinary sequences were tried in the language of 0.3.0. Guideline 36 reheat with trim and respond took 123 lines, a weekday schedule took five rules, a timer was a token that a
rule took and put back, and one dead thermostat froze an average for good. The six examples were then written as one would want to read them, and the language was made to fit.

| example | lines of the trial | lines now | without comments and blank lines |
|---|---|---|---|
| `g36-vav` and `trim-and-respond` | 123 | 43 | 110 and 36 |
| `lab-tracking` | 20 | 7 | 18 and 6 |
| `theatre-setback` | 61 | 16 | 57 and 13 |
| `lead-lag-by-hours` | 85 | 29 | 84 and 24 |
| `staggered-restart` | 36 | 12 | 34 and 10 |

The pairs are not alike in every part. The trial of G36 had request timers and hysteresis, and the lab's had sash control and an alarm. The examples survive a dead sensor, take any number of hoods or pumps, and have values for each box.

Like with like, with those parts cut from the trials and lead-lag's alarms too, three of the five pairs come to a third in lines, and one in words. Comments and blank lines are left out, and a word is what stands between spaces.

| example | lines, trial and now | words, trial and now |
|---|---|---|
| `g36-vav` and `trim-and-respond` | 97 and 36 (37%) | 508 and 262 (52%) |
| `lab-tracking` | 9 and 6 (67%) | 37 and 40 (108%) |
| `theatre-setback` | 57 and 13 (23%) | 178 and 59 (33%) |
| `lead-lag-by-hours` | 82 and 24 (29%) | 236 and 119 (50%) |
| `staggered-restart` | 34 and 10 (29%) | 120 and 59 (49%) |

## The choice

All new state is tuples in store bags, and only transactions change it. Failover, snapshots, backup, restore, feeds to other buildings, locking and the audit then needed no code.
The log gained no fact, only a description of each bag in the plan. The other options below were judged by reading the code, and not built.

| question | chosen | rejected, and why |
|---|---|---|
| How an aggregate changes | a small transaction, one at a time, which waits for readers | A logged fact, as for the clock, stops every branch that has read the bag. A glob that changes faster than a radio round would starve its readers. The price of the choice is one decision in the history for each new value. |
| Who shares an aggregate | rules of one priority | With one bag for all, a `comfort` firing could delay a `safety` rule's value. With one for each rule, a template over n zones costs n². |
| What a loop is | the leader works it out, and commits literal lines | A tick token makes every sensor vote at every turn, and looks like a runaway to the throttle. Two hidden rules, one to compute and one to drive, would integrate while the actuator is dead, and never put back an output that somebody else had changed. |
| `let` | written out by the parser | A new kind of line would touch the matcher, the phases and the binder, which every firing goes through. |
| Changing a setting | any transaction, judged where it binds | A request of its own would need its own keys, revocation and audit. |
| One building first | a site whose files hold both texts | Plans of two versions in the catalog would be compiled into one by a restore. |

## Costs

Microseconds of processor time for `AggregateTally` to take one random reading and give its tuples, from one run on a busy machine. The commit that follows does not depend on the glob.

| devices | 10 | 1,000 | 100,000 |
|---|---|---|---|
| `avg` | 0.8 | 1.2 | 2.0 |
| `max` | 0.2 | 0.7 | 1.8 |

`rouse test` still plays every step that changes something. On the same machine it took 8.7 s of processor time for the week of `lead-lag-by-hours`, 4.4 s for `g36-vav`,
and 2.4 s for `airlock`, which has no loop.
On 3 cores of its own, one week of a running pump took 7.1 s, of which starting up took 1.5 s. In 240 samples of the stack, 31% were in the leader's periodic duties and 17% in the loops' turns. Removing either would not bring it under a second.

## What went wrong

- The first examples ended the leader: the pass that gives each variable one name renamed `elapsed`, since no line binds it.
- `rouse test` stopped at every turn of every loop, which made a quiet week slow. A loop whose turn found nothing new now rests on the bench until a fact is logged. For that to
  change nothing, a turn after an idle one counts as exactly one period, in the plant too.
- The first check of aggregates took a reading for logged only once it was in its sensor's own bag. A locked sensor reports one before that.
- Two rules that flip a setting escaped the throttle, since the value's own commit carries no cascade. Derived bags now keep a spacing after a burst.
- Hiding an unhealthy device's tuples from a loop made its `none` lines true. They are now unmet, as in a firing.
