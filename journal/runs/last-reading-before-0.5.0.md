# A last reading of the changes before 0.5.0

Someone who had written none of them read each against [the promises](../../docs/reference/promises.md), and looked for an illegal history that now passes.
A verdict rests on reading unless it names a run.

## Checks that accept more

| Change | Verdict |
|---|---|
| `true-absence` passes a superseded timed hold (`70d4806d0`). | **Was weaker.** A record of `superseded` names a device and no line. So the loss of a `put` passed for that of a timed hold which still waited. **Tightened:** each timed hold needs a newer command on its own place, or a `safety` `put` on its output. That has four spoiled records, and `--plant` 113901048 still passes. The promise gained a clause to fit the product. |
| `no-early-events` wants no record if an added rule tried for the event (`70d4806d0`). | **Weaker than the promise,** which excuses a record only if another rule *takes* the event. The reference on rules says "is about to", and so does the product. See below. Any attempt counts, even one for another event. The first rules already had a wider excuse: one that gets from the same device ends the count. |
| `proofs` counts a left-out device's lock from when it was taken, if it went straight to another transaction (`70d4806d0`). | **Slightly weaker.** A shard that asked the device during the wait passes, if another transaction had begun and got the lock next. That one may so wait 2 s and a sleeper's period, where the seed needs 3 ms. The record cannot tell who called, and a smaller limit would be a guess, so it stays. |

**A discard can go unrecorded.** A `safety` rule discarded a press that came during smoke. A second rule wanted the same press, but its lamp was dead.
In simulation that rule aborted four times, the press expired, and the first rule had no record. Nothing moved wrongly, and every check passed.
It is now the known issue `discard-is-unrecorded`. A mend would write the record when an event that was left to others expires.

## What the earlier readings left

| Change | Verdict |
|---|---|
| The last narrowing of `no-bag-blocked` (`ceacf9d42`). | Stricter: what it excuses is a part of what it did. A follow-up has no priority there, so one of a `safety` commit is still excused, as is a key that was sent at two priorities. |
| `true-health` reads the orders once (`ff24de516`). | The same answers. |
| `whole-stages` looks only at commits that leave something out (`ff24de516`). | The same answers. Its filter passes only an owed op, which only those commits have, and their order and range are kept. |
| The tests for the planted bugs (`07b4e16ee`, `c7d5a3ea4`). | None lost a demand or a case. `VainMeetingsTest` and `EarlierDiskTest` gained one. `HeldTogetherTest` has an idle device more, and the bag in `PutAtAnotherSiteTest` a first tuple, so an added bag that is empty is no longer tried there. |
| `TestGateway` keeps one probe for a mute device (`07b4e16ee`). | A device that returns answers once, and not once for each probe. The real gateway also keeps one. |
| Four planted bugs were widened, and one was deleted. | **The set is weaker,** as [its entry](../decisions/testing/planted-bugs.md#the-whole-set-before-050) says: no test notices the loss of one of those defences alone. The deleted bug's test stays. |
| The runner of planted bugs (`5e2959c48`, `07b4e16ee`). | As strict. A bug whose control fails counts as not caught, and fails the run. |
| `checks/demo/launcher.py` (`c8fac94af`). | As strict. Signals, limits, replicas and assertions are the same. A demo test's wait looks once more as its time ends. `test_installed` and `test_records` now give `init` the number of coordinators, so they no longer try its default. |

## Changes to the product since `a6a2618af`

| Change | Verdict |
|---|---|
| A gateway calls a device that owes an acknowledgement (`96e476915`). | It changes only when a frame goes. In one simulation a pump was jammed for 30 minutes from its commit. It spent 34,939 µC against 34,833 before, and its three neighbours exactly the same. A device that hears calls but is not heard was not tried. |
| A roster with unheard samples makes a gateway forget a phase (`96e476915`). | It happens once for those samples, since the same roster logs them, and only to a device that can be called. |
| The examples shut a failed fan's dampers (`ad9d74cbf`). | No fault found. `supply-failed` also takes a fan that an operator has stopped for two minutes for a failed one, and then waits for a restart. |
| A rule behind its breaker queues for a counter, and gets its age back (`7732bd679`, `16fe9fcf8`). | No wrong answer found. It only turns a chain into a wait, and each round still ranks a firing after the one before it. Its rounds are charged as before. One that reads sensors forgets its vain head starts, so the breaker alone limits those. |
| An alarm shows with its commit (`90708caf2`). | None shows before its entry is committed, and a later listing cannot be overwritten by an earlier one. The promise got stricter. |
| A doubt is judged again during the vote, and a sensor's word outlasts an edit (`8f7567472`). | No real doubt was found to be dropped. The mark stays if the match turns out to have fired, or the last commit is forgotten. A word is kept only for the same unit with the same points. |
| A busy leader asks a quiet sensor before it names it. | It asks no more than an idle leader does, and `safety` rules and firings wait no longer. Read before it was merged. |

## Changes to the tests on real processes

The last three were read before they were merged.

| Change | Verdict |
|---|---|
| A lone simulated device reads bundles (`51f1007be`). | It mends the stand-in. No demand changed. |
| `test_modbus` gives the drive's speed `in_doubt` `write` before it kills the gateway. | **A changed set-up,** with the same assertions. The manual lets the default wait for a person there, so the old test could fail on a legal run. But it no longer shows that the default writes again after a refusal that the gateway had seen. |
| CI runs `test_stolen_gateway` alone. | The same floods and limits, with less other load. Its failure still fails the job. |
| The cases of `checks/bugs` start further apart, and fewer run at once. | The same limits, with less other load. |
