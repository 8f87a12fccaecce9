# A stage that waits for a sensor

**Problem.** `then` waited until a command was accepted, and not until the air moved. A trial of 0.4.1 as a controls engineer would use
it left two dampers wide open beside a failed fan, and command, proof, timeout and alarm took six rules and a state bag by hand.

## The form

| option | verdict |
|---|---|
| `then within 30s`, with `rd` lines among the stage's commands | It reads as a limit on the dampers. |
| A new word, `otherwise`, for the way out | No clash with the `else` of an `if`, but nobody would guess it. |
| **`then when rd … within 30s`, and `else`** | Chosen: it is what the trial wrote unprompted. A rule in which `else` could belong to either is refused. |

Joining with `and` was not planned. `rd all` expands to several proofs of one stage, and a shard gets its rules as text, so that needed a
spelling anyway.

## The mechanism

| option | verdict |
|---|---|
| Compile it into hidden rules and a hidden state bag | No new state. But clients could not use it, an edit would strand the state, and the later devices would not vote at the decision. |
| A record of its own for each wait | It needs its own snapshot, backup, rename and restore. |
| **Both courses are ordinary owed stages, and one fact strikes one off** | Chosen. The way out is the stages from 20 on. Its whole life is that of `StagedPart`, and the follow-up of a proof is a follow-up with an `rd`. |

None but the third was built. It is why everything must lie in the home building: with a course in another log, the choice would be a second
distributed commit, with its own doubt, just when something has failed.

## Cases

| question | answer, and why |
|---|---|
| When does the time start? | At the decision, or the previous proof. Counting from "applied" waits for ever if the fan dies after its vote, which is the very case. |
| Does the way out wait for the stages above? | No, for the same reason. Each device keeps its own order, and interlocks see what is pending. |
| The proof came, but a damper is dead or held. | The way out, when the time is up. A plain stage goes on without a dead device and sends the rest later, which here would be a command with no proof. |
| A dead sensor whose last reading fits. | The follow-up needs its vote, so it proves nothing. It does not vote at the decision, so it cannot veto the fan. |
| A newer command. | Superseding only the waiting op is not enough: the way back stops the fan, the wheel coasts, the switch still shows flow, and the dampers open. So another value for any output of `do` ends the wait, even in a later stage of the newer commit. A prepared branch that would do so makes the stage wait, since its client may have been told already. |
| Is the way out judged at the decision? | Yes, apart from the main course. Played after it, as one more stage, the usual `else` (fan down) broke the usual interlock (dampers open). A standby that may be dead needs `if able`. |
| Do the waiting commands keep their points for 25 s? | No, and interlocks ignore them. Otherwise nobody could stop the fan during the wait. Each course is judged again in its turn. Owed holds and `safety` puts still count, or a later lower hold could undo a latch. |
| A way-out line that was superseded during the wait. | It is recorded only if the way out is taken. Otherwise each proven purge could raise `dropped`. |
| A backup. | It shows owed stages as done, which cannot be said of two courses. It shows neither. |

## What went wrong

- The end of the wait was first noticed by the leader's tick. `rouse test` skips idle ticks, so no proof ever failed there unless something else
  happened. It has a timer now.
- The judge's test of what a follow-up still owes began to pass over reads, by `writes()`. A command that is left out does not write yet, so
  that broke `if able` in later stages. `IfAbleTest` showed it.
- Seed 203 of `soak --plant` had a release that was judged during the wait, and decided 20 ms after the way out was taken. The check
  called that superseding a kept point. The check was wrong: nothing was kept when the release was let in.
- A commit's ops were sorted by stage to put each proof at the head of its own, which moved left-out commands to the end, out of the order of
  their lines. `whole-transaction` showed it in about one seed in twenty that had both forms. They are sorted by their written stage now.

## Cost

A transaction with no proof pays a scan of its lines and ops, and one lookup for each op of its commit. That was not timed. In the plant's
seeds, 400 with proofs in every one (from 1001; 27,311 commits, 1,277 faults) passed all checks.
