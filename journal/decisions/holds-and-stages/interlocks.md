# Interlocks

**Problem.** Nobody could say that a pump must never run against a shut valve. A transaction is whole, but a later hold or `put` on one of its outputs is whole too, and a rule's `rd` sees no hold.

**The model and the check.** `PlantModel` tries every order of moves and of the ends of holds. `InterlockJudgeTest` draws 20,000 plants for a transaction alone, where the judge must agree exactly, and 20,000 beside
two undecided commands, where it must refuse all that the model can break. The check `interlocks` replays the devices' own moves. Neither shares logic with the judge.

## What is judged

| option | verdict |
|---|---|
| The state after the commit | Wrong. It lets valve and pump go in one stage, and the pump may hear first. |
| Every order, as the model does | Exponential in the outputs. |
| The devices judge | Each knows only its own output. |
| **For each output, whether it may be unsafe** | Chosen. Outputs move independently within a stage, so all can be unsafe together just if each can. It is linear. |

An output may take any value from the top of its priority array down to the first with no time. Counting *every* hold as one that may end would refuse the usual smoke sequence, which holds a running fan at 0 and then shuts its damper.
So a `release` is judged like any command. Comparing the lengths of timed holds was rejected, since a power cut ends one of them early.

## Two transactions on different outputs

| option | verdict |
|---|---|
| Claim every output of the interlock | A claim on a device is a vote, so it would wake the valve for each change of the pump's speed, and a dead valve could veto the pump's stop. |
| A lock for each interlock | Safe commands would queue behind each other's radio time, and it is a new kind of wait to keep free of cycles. |
| **Count others' undecided ops as "perhaps"** | Chosen. Judging and claiming are one step, so the second always sees the first. Prepared branches are in the log, so that holds through a failover. |

## What the log did not know

- **Where an output stands while its part is pending.** The bag shows the new value from the commit on. A pending part now keeps the earlier values, but only of outputs that an interlock names. One from before the interlock has none, and counts as "anywhere".
- **Whether a brief hold has ended.** Its device reports nothing, and one without power stays where it was. So it is probed, and only when a command depends on that. The price is 2 s after the hold's end: one for the hold's own lag, and one for the age of a gateway's answer. That was too little: the radio may delay a frame by 5 s, so a device that had lost power in mid-hold could pass for alive, and a seed with late frames broke an interlock. The price is now 7 s. A device that reported the end would need no wait.
  A report of each end would cost every door pulse a frame, and new firmware.
- **That a snapshot is a jump.** After a restore devices join in any order. The first version let the pump wait 60 s for its valve, and then join with an alarm. That is Rouse breaking an interlock, so it now waits for good.
  It was a wrong guess that only a restore makes outputs jump; see [the bug](../../mended-bugs/holds-and-stages/interlock-broken-without-a-commit.md).
- **How to stop a pump that waits to join.** At first it took no command. Its request to join now stands for its vote on a command that ends the wait, and its snapshot carries the part.
  Joining it with the asked value before the decision would act before a commit. Joining it at a safe value after some time would open a valve whose pump is dead. Leaving it where it stands needs a position that the radio cannot tell.
  The price is that it cannot say `nok`, as with any snapshot.

## Refusal

A request aborts at once if only another command can help, and waits if the cause passes by itself. A rule's first attempt aborts at once, so that a short match leaves a record with the interlock's name. Its later ones wait out their deadlines, to log less.
In the first version a `safety` stop could abort, because it ended a hold above a lesser command that was undecided. Any refusal that rests on undecided ops now counts as passing.

"Towards safe" includes a value that is still unsafe but nearer the bound, so that a pump can be ramped down. That is allowed only while the interlock is broken already.

## Cost

The campus has an interlock of three outputs in each lab and ward, and none refuses anything. Runs alternated on three cores of a busy machine.

| | none | with interlocks |
|---|---|---|
| `rouse check`, 40,000 devices, 2,400 interlocks | 1.6, 1.8, 1.9 s | 2.1, 1.7, 1.9 s |
| The same with 48,000 | | 4.1, 3.4, 4.0 s |
| `rouse sim`, `campus-peak` with 22 cells for 60 s, processor time | 122, 109, 112 s | 113, 107, 121 s |

All 8,849 firings were served. The simulated radio takes most of that time, so this shows only that the judge is lost in its noise. A building with no interlock pays one test of an empty list for each binding, and an unnamed device one look-up.
