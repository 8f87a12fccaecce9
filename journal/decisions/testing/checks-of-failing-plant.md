# Checking failing plant from the manual

**Problem.** Proofs, `if able`, out of service and early events came with checks by their own authors. Those took the shard's word for
which devices were absent, and the record had neither an operator's orders nor the alarms that clear by themselves. A shard that left out
healthy devices, ignored orders, or let every proof time out would have passed.

The checks below were written from [the promises](../../../docs/reference/promises.md) and the guides, before reading the shard's code. The
record now has each order (`order`) and the alarms of each status that an operator asked for (`open_alarms`).

| promise | was it demanded? | now |
|---|---|---|
| Exactly one of a stage and its way out runs. | Yes: `proofs`, `then-order`. | As before. |
| The proof was true at the device. | Yes: `proofs`, `valid-at-decision`. | As before. |
| A wait locks nothing. | Only that locks end within 30 s. | `proofs`: first locks end within 2 s and a sleep, and none is taken again before the readings fit. |
| A proof that comes is used. | No. | `proofs`: none fails after it has been true for three such steps, unless something hinders its stage. |
| Only an absent device is left out. | By the shard's word. | `true-absence`: by the faults, lost frames and orders, for the very reason given, and for at most 10 s after its return. |
| Every line on it says `if able`. | Any one line would do. | `true-absence`: all of them, or an order that was really sent. |
| An absent device vetoes nothing. | No. | `true-absence`. |
| The alarm lasts while a command is owed, and a replacement is recorded. | No. | `left-out`, in both directions. |
| It is delivered, and no `release` is lost. | Yes, but not while the shard called the device absent. | That excuse is now bounded by `true-absence`. Any `safety` put must end a left-out lower hold. |
| Interlocks take an absent device at its worst. | No: a simulated device stays where it was. | `interlocks`. |
| Out of service keeps transactions away, ends on time, and raises `returned`. | No. | `out-of-service`. |
| An early press is on record, and not served. | Yes, with no test of the check. | It has one. |
| A press while the lines are met is not discarded. | Only in runs with no fault at all. | Each discard needs a press of its own, with a doubt or a fault that touches it. |

`FailingPlantChecksTest`, `WaitsForProofsTest` and `EarlyEventChecksTest` show each of these catching a spoiled record.

## What the generator draws

`--plant` had no site edits. Seeds from 400,000,000 on now apply up to six, which reorder the rules and add a bag. Of the 450 seeds from
412,000,001, so many had each thing, and had it beside the others:

| | seeds | times | stages | holds | interlock | edits | coordinator's fault | proofs |
|---|---|---|---|---|---|---|---|---|
| A proof came | 85 | 234 | 85 | 77 | 46 | 58 | 56 | 85 |
| A way out ran | 83 | 246 | 83 | 74 | 43 | 55 | 53 | 83 |
| A command was left out | 129 | 797 | 103 | 119 | 80 | 87 | 76 | 28 |
| A `release` was left out | 70 | 170 | 57 | 70 | 45 | 47 | 43 | 17 |
| An order was accepted | 102 | 219 | 82 | 94 | 63 | 71 | 62 | 25 |
| A press was discarded | 37 | 193 | 30 | 34 | 19 | 18 | 29 | 9 |

Only one seed in nine draws both proofs and absent devices, and those found the most.

## What the seeds found

The sweeps were those 450 seeds, 300 more with absent devices, and about 300 with proofs too. 300 seeds of `--rooms` all passed.

| seeds, after 412,000,000 | cause |
|---|---|
| 4361 | The system: [a waiting hold outlived a left-out `safety` put](../../mended-bugs/holds-and-stages/hold-outlives-a-left-out-safety-put.md). |
| 2546, 3428 | The system: [a healthy device was left out](../../mended-bugs/radio/old-silence-leaves-a-device-out.md). Only the new `true-absence` saw it. |
| 3014 | Open. A command took 20 s under a gateway that was made to serve badly, with frames lost in the air. It was not traced further. |
| 119, 218, 341, 392 | The order of a left-out op among a proof's, which was mended meanwhile. |
| 62, 74, 251 | `held-together` dated a stage from the late move of a device that it had rightly left behind. It now shares `then-order`'s rule. |
| 1046, 2777, 3701 | `whole-stages` did not know that a left-out command supersedes, and blamed a later one. It now judges the left-out one. |

Two of my own guesses were wrong. An abort with `deadline` that names an absent device is no veto, since it may have waited behind another
commit's stage. And a left-out command ends with the first of its replacers, of whatever kind.

## Still unchecked

- Edits that change or remove a rule that waits, or a device that is owed a command. Restores and renames. Only directed tests have them.
- That no device is asked for a proof's stage before the stages above are applied. Only the commit is held to that.
- The audit of orders, and all of this on wired equipment or a real cluster under faults.
