# The promise check of 0.5.0

The check was extended from the manual's words, by someone who wrote none of Rouse. [Its list](../../checks/independent/promises.md) gained P191 to P206.
Every run had four cores of a machine whose load was about twice its 32, and some shared them with builds. None printed `STARVED CHECK`.

## Still open

- **`--long` failed `keeps-serving` in both runs**, and the second did not recover in time: [breaker-waits-for-a-busy-counter](../mended-bugs/batteries/breaker-waits-for-a-busy-counter.md), and on far links [then-falls-behind](../open-bugs/then-falls-behind.md).
- `rejoins-in-time` failed in four runs, at 5.1 to 7.0 s in the cases that were printed. It is promised only with enough processor time, and in the two that were looked at the cores were 95% busy or more. All four had the wing, which adds a shard and four processes.
- No whole `--drills` has run since its mends below. `--clocks`, `--peak` and five coordinators have not run with the wing.

## The wing

Proofs, `if able`, out of service and early events have a building of their own, with its own record and eleven judges.

| option | why, or why not |
|---|---|
| Add the forms to the main load. | Its 54 judges take each op of a commit as done. Each would have needed an excuse. Not built. |
| Only drills. | They meet no fault but their own, and CI runs none. Three were added, for a wait through a power cut, an owed latch and a restore. |
| **A building beside the load, on the same coordinators and gateway processes.** | Chosen. It meets every fault. Its devices print to one file, which gives the true order of all that they do. CI's run took 179 s for 168, once each. |

The order of its decisions comes from the history, which is compared with each client's answers. So a firing that the history lacked would show only as a move or a mark that nothing accounts for.

## Runs

"CI's" is `--seconds 25 --cells 4 --firings 6 --clients 12`. "Full" is the share of the load's seconds in which no core was idle.

| code | run | seed | full | result |
|---|---|---|---|---|
| `c96841010` | `--long`, with no wing | 68101 | 16% | **52 of 54**: `keeps-serving`, `latches-are-true` |
| `c96841010` | CI's, with the first wing | 1 | | Stopped: a slip in the check. |
| `c96841010` | CI's, with the wing not yet judged | 1 | 22% | **53 of 54**: `rejoins-in-time` |
| `c96841010` | CI's | 2 | 31% | **64 of 65**: `left-out-is-told` |
| `f3c249610` | CI's | 3 | 60% | 65 of 65 |
| `facdf8e14` | `--upgrade-from` 0.4.1 `--mixed` | 68301 | 48% | **64 of 65**: `outputs-follow-the-log` |
| `facdf8e14` | `--drills` | 68201 | 93% | **115 of 122**: `rejoins-in-time`, `enough-commits`, `latches-are-true`, `one-course-runs`, `outputs-follow-the-log`, `drills-finish`, `waste-is-paced` |
| `7cb1d92d5` and the mend | `--seconds 10 --lasting far starved-gateways no-gateways --lasting-seconds 40`, to trace the first run | 68102 | 43% | 65 of 65 |
| the same | The same, with every device on mains | 68102 | 61% | 65 of 65 |
| 0.4.1 | The same, by its own check | 68102 | 55% | 51 of 51 |
| `971b9124d` and the mend | `--long` | 68103 | 48% | **60 of 65**: `keeps-serving`, `rules-resume`, `recovers`, `rejoins-in-time`, `one-course-runs` |
| the same | Two clients, and the drills `interlock-abroad full-radio waste forced-recovery flood` | 68202 | 91% | **72 of 73**: `forcing-loses-no-more` |
| `b22c57533` | Two clients, and `interlock-abroad forced-recovery` | 68203 | 100% | 70 of 70 |
| `b22c57533` | CI's, by the check as it was before the wing | 1 | 100% | 54 of 54 |
| `b22c57533` | CI's | 1 | 61% | 65 of 65 |
| `b22c57533` | `--upgrade-from` 0.4.1 `--mixed` | 68302 | 71% | **64 of 65**: `rejoins-in-time` |
| 0.4.1 | By its own check: `--seconds 5`, and the last seven lasting faults of `--long` | 68103 | 1% | **50 of 51**: `keeps-serving` |

`interlock-abroad` ran three times, twice with two clients, and its failure of `enough-commits` did not recur.

`checks/demo/test_upgrade_steps.py` follows the changelog's steps 1 to 5 under load, with a lesser rule that undoes a `safety` put. It passed its one run, at `f3c249610`, with 774 orders and 202 firings.
Before it, `test_upgrade` had the load without such a rule, and `test_latches` the rule without load.

## Where Rouse was wrong

`latches-are-true` found [late-attempt-blames-an-unnamed-latch](../mended-bugs/holds-and-stages/late-attempt-blames-an-unnamed-latch.md). It has passed in every run since the mend.

## Where the check was wrong

[A second reader](changed-tests-before-0.5.0.md#a-second-reading) found three of these weaker. The larger allowance was taken back.

| failure | cause | change |
|---|---|---|
| `left-out-is-told` | It wanted the alarm until the record of a replacement, which came 127 ms after the replacing commit. | It is wanted until that commit. The same record then passed. |
| `outputs-follow-the-log` | Since `bf9ac71e8` a snapshot carries out owed holds too. | It may have what was owed, but nothing that was replaced before the device came back. Both records then passed. |
| `one-course-runs` | It read only the first 1,000 marks of its bag. Every violation in both records is a missing mark, and nothing else. | It lists the whole bag, or fails. |
| `enough-commits` | All clients read one sensor, which spent its allowance after a quarter of an hour. The refusals were as documented. | That sensor has a larger allowance, and the same share must commit. This changes the workload. |
| `waste-is-paced` | The drill before it latches its lamps, since 0.5.0 has latches. | That drill resets them. |
| `drills-finish` | `forced-recovery` restarted a lone survivor and expected service. The manual now says that it must be forced again. | The drill demands that it waits and says for whom, forces it again, replaces the others, and then restarts it. |
| `forcing-loses-no-more` | That new step gave up on its answer after 3 s. | It waits 30 s. |

## Spoiled records

Each judge of the wing has legal and spoiled records in `checks/independent/tests`. The real record of seed 1 was also spoiled in nine ways, and each was caught.

| spoiled | caught by |
|---|---|
| A damper opens beside a way out. | `one-course-runs`, `outputs-follow-the-log` |
| A proof has an older reading. | `proof-was-true` |
| No look shows `left-out`. | `left-out-is-told` |
| The delivery of a release is removed. | `left-out-is-delivered`, and two more |
| A wiped damper moves to an old hold. | `released-holds-stay-gone` |
| An order lasts 5 s longer. | `out-of-service-keeps-away` |
| The valve never opens. | `absent-at-its-worst` |
| A press comes just before the smoke clears. | `no-early-events` |
| An answered commit is not in the history. | `wing-answers-agree` |

With its last excuse removed, `released-holds-stay-gone` also finds the real bug that `bf9ac71e8` mended: five times in two records from before it, and in none since.

## After the last fix

The last change to the product is `3bd2090c5`. These ran side by side at `0edb35923`, beside a sweep, and the last at `df2fe1e1b`. Only the last had the sensor's default allowance. "Full" is as above.

| run | seed | cores | full | result |
|---|---|---|---|---|
| `--long` | 71101 | 7 | 0% | **64 of 65**: `keeps-serving`. After an outage of all gateways, 74 of 83 presses were served in time, where 75 are needed. |
| The first half of `--drills` | 71102 | 7 | 0% | 92 of 92 |
| The second half | 71103 | 5, shared | 100% | **98 of 101**: `rejoins-in-time`, `left-out-is-told`, `doubt-is-told` |
| `--upgrade-from` 0.4.1 `--mixed` | 71104 | 8, shared | 66% | **64 of 65**: `rejoins-in-time`, at 5.7 and 8.6 s |
| `--coordinators 5 --every-fault` | 71105 | 8, shared | 86% | **64 of 65**: `rejoins-in-time`, at up to 13.5 s |
| The same on cores of its own, to see whether the sharing was the cause | 71106 | 9 | 1% | 65 of 65 |

No run lost a commit or half applied one. `left-out-is-told` missed the alarm in one look, 0.9 s after the commit. `doubt-is-told` found the first match of `dead-detector` marked `may_be_repeat`, which then showed in all three of its comparisons.
Neither is traced. `--clocks` and `--peak` were not run.
