# Checks that do not share the guards' mistakes

## The problem

Tests on real processes half applied a rule in 0.4.0 in seven ways, and no seed had failed. `whole-in-the-plant` had copied the guard's exemption for a put under its own hold.
It knew only of `safety` commands undone after a wait for a hold. `interlocks` excused everything once an exempt rule had acted. No generator put loops, stages, holds and interlocks on the same outputs.

## Choices

The checks were written from the manual, apart from the fixes. [Their definitions](verification.md#the-checks) rest on two views of each output: what its device really had, and what the commits had decided.
A check speaks only where both leave no doubt. It follows the device's own lines as timed holds end, and does not predict them as a guard must.

A match is dated by the sensor's true samples, and not by the start that the shard gave it. The record does not say what a shard knew of a device's health.
So `soak --plant` adds a rule that reads the health of each loop's output, and its commits are the evidence.

## Measured

On 0.4.0, 215 of the first 300 seeds failed. The generator then lacked three of its draws: a rule made to break an interlock, a setting changed after `then`, and some faults of coordinators.

| Violation | Seeds |
|---|---|
| Something older undid a `safety` put. | 178 |
| A step left out a command that another put had replaced; whose device was unfit; that was held away. | 28; 18; 3 |
| A step committed a line that a later one replaces. | 22 |
| An older hold took over as the commit's own ended. | 27 |
| A step read a stale setting; another commit did. | 18; 16 |
| Some of a held stage went ahead. | 18 |
| A stage followed a superseded one. | 8 |
| A `safety` stage was superseded from below. | 5 |
| A command made a breach worse. | 1 |

With the first fixes in, seeds 1 to 5,000 found four more bugs. `PlantSeedsTest` has each.

| Bug | Found by |
|---|---|
| Of several events that were reported late, only the first was superseded. | 6 of 1,000 seeds |
| A stage's put beneath its own timed hold passed a hold that came after the commit. | Seed 798 |
| [A shorter hold brought a breach forward.](../../mended-bugs/holds-and-stages/replaced-hold-cuts-protection-short.md) | Seed 1261 |
| [A token that returned beside a late reading undid a `safety` put.](../../mended-bugs/holds-and-stages/late-reading-and-returned-token.md) | 4 seeds |

Seed 2633 still fails `shown-in-time`, as in [applied-shown-late](../../open-bugs/applied-shown-late.md): on a link with 20% loss, a part showed as applied 6.7 s after its device had acted at the end of a jam.

## False alarms

- A sensor's invalid sample ends a match, and a second equal order in a bag is no borrowed token. The first `safety-stands` knew neither.
- A device with no power keeps a timed hold past its end, which stops no step.
- A locked sensor reports a match before it publishes it. `no-match-forgotten` demanded a firing for one that was sampled before the `safety` put and had been superseded.
- A match may be one with a superseded match, and says `may_be_repeat`. `honest-doubt` accepted that only after a commit.
- `loop-steps` forbade waking an output that a waiting stage owes another value, which the promise allows. It excused waking any output that was ever held, which the promise does not.
- `no-silent-miss` took two stored tuples that overlap for one match of a `when for`.

## What they do not see

- `safety-stands` allows a reading 50 ms in the air. In seeds 14 and 971 a sample was taken 4 ms before a `safety` put's decision, and was served as newer.
  A report tells its age as it leaves, so that run cannot be told from one with a later sample and a faster link. In that one the rule must fire, as it must for a switch that the `safety` command itself has moved.
- `safety-stands` cannot date `none`, `clock` or `health` lines, and judges alternatives by the one that voted. It does not find a rule that is superseded needlessly by an older `safety` command.
- A timed hold that its device has yet to apply is not counted against a step or a stage. `whole-stages` does not judge a stage that splits for an override alone.
- In a breach, `interlocks` compares two unsafe values only past a bound such as `> 0`.
- `soak --plant` has no wired equipment, second site, edit, restore or wrong clock.

## Two allowances were undone

A second reader judged two changes of checks to be new excuses, and both are as in 0.4.0 again.
`honest-doubt` had allowed `may_be_repeat` after a superseded match, which is now [an open bug](../../mended-bugs/matches-and-time/superseded-match-passes-for-a-firing.md).
`no-silent-miss` had excused any `when for` whose tuple was replaced, a returned token too. It again takes two overlapping tuples for one match, so one case of `TimedTupleTest` is not judged by it.
The 50 ms that `safety-stands` allows a reading in the air are looser than the promise's words, and should be derived from the link.
