# Trying to break held stages

An independent try at the order of `then`, after [later stages began to keep their votes](../decisions/holds-and-stages/held-stages.md). **No promise broke.** One test did less than it said, and was replaced.

## Real processes, judged by the devices

Three coordinators, two buildings and three cells, two of which back each other up. Ten rules of five or six stages each pass a press's number down to their devices: in one cell, two cells and two buildings,
a stage split between buildings, a device in two stages, a last stage of 28, a stage of holds, and two rules that share a later device. All devices print into one pipe, so the order of their lines needs no clock.

Each round fired four to seven rules. In most, a middle stage's devices were frozen just before their turn, and the blow came 0.15 to 0.9 s later. In half of the rounds with a failing node nothing was frozen, and it came
within 80 ms of a stage. A firing counts as caught if a stage had acted, the middle one had not, and a later device was still locked.

| between two stages | rounds | firings caught |
|---|---|---|
| Kill, pause or cut off the leader of either building | 23 | 58 |
| The same for a gateway | 34 | 94 |
| Kill, wipe or pause the devices of an earlier or a later stage | 47 | 137 |
| Kill every process | 5 | 15 |
| A `safety` hold; a `safety` put | 7; 8 | 19; 24 |
| An exempt rule brings an interlock into play; an edit adds one | 6; 4 | 19; 16 |
| Take a held device out of service | 5 | 13 |
| Command another point of a held device; read its sensor, and then change that | 5; 3 | 16; 7 |
| Rename the rule or a device of either stage, or swap two names | 18 | 59 |
| Pause and resume a building; back up; restore | 10; 4; 6 | 35; 13; 14 |
| Wait until the held locks have ended | 5 | 16 |
| All | 190 | 555 |

Of these rounds, 42 had 0.4.1's firmware everywhere. Another 17 had that firmware, two of its gateways, and paths of up to three hops. In 83, three clients also commanded the later devices, 6,244 times.

- None of 12,376 acts came before a stage above it, but after an acknowledged `dropped`. None was repeated, but after a boot, a wipe, a release or a restore.
- A hold, a latch, an interlock or an order out of service kept every device of its stage still, until it was lifted.
- A `safety` command to a held device committed within 0.36 s, and acted while the stage above was still frozen.
- The longest lock lasted 10.1 s. Every client's commit was acted on by exactly two devices, as it asked.

The judge complained four times, and was wrong each time. A stage went on after `dropped` had been acknowledged. A restore took stages back, and ran them again in order. Presses were lost with a wiped
button or in a restore, so nothing moved. And commands went to the other device of a pair while their names were swapped.

## With the project's own checks

| | | result |
|---|---|---|
| `checks/independent/run --upgrade-from` 0.4.1 `--mixed`, on four cells | 25 faults | All 54 checks passed. |
| `rouse run`: 18 rules of three stages, with `if able`, timed holds and clients' holds, and a fault at each decision | once | All 47 passed. |
| `rouse sim`: the same with 20 or 30 rules, and up to 40 ms between coordinators | 52 seeds | All passed. |
| The same, with each fault near the end of the first stage | 12 seeds | All passed. |

## What it showed

**A cue's `after` counts from time 0, and is no delay.** The manual did not say so, and I misread it, which is why the last row exists. So had `HeldStagesTest`: its seven moments for each fault were all the decision itself.
It now takes the decision's time from a run without the fault, and strikes at seven different moments. It still passes.

**A held device that is wiped loses a brief timed hold.** Its stage commits on the kept vote, so the part is `dropped`, with the alarm, and later stages wait for a person. That is how a first stage fares too, and it is part of
the design's price.

## Not tried

Wired equipment, proofs, a coordinator's wiped disk at this very moment, and an override under 0.4.1's firmware. The naps ran wherever the gateway chose them, but were not counted.
