# Holds, and all or nothing in the plant

**Problem.** With the fan held at 0, the README's rule committed and the dampers opened. Every check passed, because the checks judged tuples, and the fan's tuple had
changed. A `manual` hold also masked a `safety` `put` in silence. [A trial](../../mended-bugs/holds-and-stages/held-fan-open-dampers.md) showed the first in both one stage and two.

**The check.** `whole-in-the-plant` replays each device's own lines, and asks what is on top once a part is applied. It takes "changes anything else" from the commit's ops and
`under holds` from the rule's text, and shares no code with the shard's `TiedLines`. The soak draws the word, and a family of rules that hold one of two outputs which others command together.

## Who judges

| option | verdict |
|---|---|
| The device votes `nok` when it is held | It knows its timers exactly. But it has to be woken to say so, at every retry for as long as the hold lasts, and firmware of radio protocol 3 could never do it. |
| The home, from each branch's reply | One more trip, and the branch has claims by then. |
| **The shard that owns the device, at binding** | Chosen. It has every hold in its log, and writes to a device are applied in the order of their claims. Nothing is woken or claimed. |

Three things had to follow from that.

- A plain command used to survive the abort of the claim before it. Behind a `release` that aborts, it would then have committed under the hold. It now falls with any claim that makes or ends a hold.
- A value that follows a sensor can change after the binding, and a brief hold can turn out to have begun late. So the branch is judged again once it has its votes.
- Lines are bound in steps, one for each stretch in a building. `put a/fan; put b/x; release a/fan` would have waited for ever for the hold that it ends, so a step is not judged while a later one in its building has a `hold` or `release`.

A branch stops as "unready", not "unmet". "Unmet" would try other tuples and then the `else`, and a hold is no false `if`. The reason is `nok`, as for a missing tuple, so programs meet no new reason.

## Which holds count

"The top hold has another value" was the first guess. It is wrong when the top hold has the commanded value and a time: it runs out, and the output falls to the hold below, with the dampers open.
So a timed hold hides nothing. "Any hold of another value" is simpler, but would stop a purge under a `safety` hold at the purge's own speed. A `release` is no command, or two owners who each hold two outputs could never let go.

A stage after `then` is judged at the decision, and again in its follow-up, since a `safety` hold may come between. Its devices in one shard then wait together. Letting the others go on after 2 s, as for a dead device, is the very fault.

## How a `safety` put ends holds

| option | verdict |
|---|---|
| A new op, "put and clear the lower levels" | One op for any number of holds, but old firmware needs the other way too. |
| A transaction of releases first | The output would move twice, and an abort would have ended holds for nothing. |
| **Ordinary releases in the same part,** after the put and the lowest first | Chosen. The output moves once, the history names each owner, and no device or gateway changes. |

The price is room. A hold of a small number takes 25 bytes of a pool of 3,968, and its release 6 more, so a pool full of holds could not take the part that ends them. Hence the limit of 100.

A count alone was wrong both ways. Holds of a 47-byte text filled a sign's pool long before the hundredth, and a `safety` `hold` or `put` then aborted with `nok`. And a wired
controller of 160 lights could not have one hold on each. So `SafetyRoom` counts bytes, and keeps 768 of the pool, as events do. The count of 100 is left for the 16 outputs that one part can name.

## A hold that keeps an alarm back

A `normal` rule with `put fan` and `alarm "bad air"` waited for a janitor's hold, and nobody was told while the air stayed bad: `missed` comes only when the match ends.

| option | verdict |
|---|---|
| An `alarm` is no other change | The rule would commit once, say "the fan runs" of a fan that does not, and not fire again. |
| `blocked` for such a rule, whatever it waits for | A false `if` or a disabled rule would call a person too. |
| **`blocked` while it waits for a hold** | Chosen. It comes after a second, and names the holder. |

## The word

`under holds` is on the line and not on the rule, since a rule may have forty lights and one fan. Inferring it for globs was rejected: `put {lab}/damper-*` is a glob too.

All of this begins at cluster version 4. Sooner, a site would have had the waiting without the word that lifts it, which a coordinator of 0.3.0 cannot read.

## What the tests showed

- The check finds the fault in the stored records of 0.1.0 and 0.2.0. Their lab-purge example committed two damper commands under holds, which nobody had noticed. That example now says `under holds`.
- Of ten planted bugs, two survived at first. Ignoring undecided holds gave no wrong commit, since the second judging caught it, and only woke devices in vain. The other's test had a stage of two lines, which is tied anyway. Each has its own test now.
- Seed 20386 found a fault in the first version. A rule that sends a reading on has its sensor vote first in every round but the first, once a rehearsal has passed. A rehearsal cannot judge a step whose
  building has a `hold` in another step. So each look at the hold woke the sensor, about seven times a second, and the rule was then paced for minutes. After a hold has stopped it, a transaction now binds its actions first.
- A short independent check had 26 aborts for a hold, 15 holds ended by a `safety` put, and 217 ops that named a holder, and passed.
- The cost on the main path was not measured. Where no hold is near, it is a few map look-ups for each commanded device.

## Left

A `safety` `put` freed the rules that waited for the holds which it ended, and they undid it. [That is mended](../../mended-bugs/holds-and-stages/waiting-rule-undoes-safety.md).

A hold that comes after a commit takes its output, as it must. Only [an interlock](interlocks.md) keeps dampers and fan together then.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### A hold stops the whole transaction

Somebody holds a lab's fan at 0, and a rule wants the fan at 80 and the dampers open. To commit would open the dampers with the fan off. So a transaction
that commands an output and changes anything else **waits** while a hold would keep that output at another value. It holds nothing and wakes no
actuator meanwhile, and at its deadline it aborts with `nok`:

```
aborted b1.1.7: nok at b1/lab/fan (the output is held at 0 by the manual hold of client:janitor on speed)
```

A rule keeps trying, and goes ahead at the release if it still matches. A `safety` rule, or one with an `alarm` line, raises `blocked` meanwhile.

| question | answer |
|---|---|
| What is a command? | A `put` on an actuator, or a `hold`, in any stage and any building. A `release` asks for no value, so no hold stops it. |
| What is "anything else"? | Any other `put`, `set`, `get`, `drop`, `hold`, `release` or `alarm`, and any `then`. Lines on the same output do not count, nor does an event that `when` takes. |
| Which holds count? | For a `put`, all. For a `hold`, those of higher priority. Those that an earlier commit has yet to make after `then` count too. |
| What if the hold has the commanded value? | It stops nothing. If it has a time, the hold below it counts as well, since the output will fall to that. |
| What of the transaction's own lines? | A hold that it releases does not count. A `put` on an output that it holds itself only says what that falls back to. |
| When is a timed hold over? | One of a minute or less counts for a second beyond its end, and for as long as its device may have yet to hear of it. A longer one counts until its device or its shard has ended it. |

A hold that comes after the commit takes the output as always, whatever else that commit changed.

Where a line need not move its output, end it with **`under holds`**. It then sets the base, or takes its place among the holds, and the rest
goes ahead. One lamp that somebody keeps on should not stop the schedule for forty:

```
rule night for floor in */floor-*
when
  rd clock ("hour", in 22..5)
do
  put {floor}/light-* ("level", 0) under holds
end
```

`under holds` stands after `for` and `as`, and before `where`. `rouse plan` names the rules that can wait for a hold, and those that end holds.
`blocked` names the rule and the holder, not the text of the `alarm`. A rule that must raise that text whatever is held needs `under holds` too, or a second rule for the alarm.

### Safety commands

No lesser hold stops or masks a `safety` command. A `safety` `hold` outranks the others, which return when it ends. A `safety` `put` **ends** every `manual`,
`normal` and `comfort` hold on its output in the same commit, and those that still wait after `then`. If the `put` itself stands after `then`, they end in its follow-up.

The commit has a `release` marked `preempts` for each, so `rouse history OWNER` finds it, and the alarm `hold-ended` names the owner. A rule whose hold was ended
does not fire again for the same match. Against another `safety` hold, a `safety` `put` is like any other. It keeps nothing for later: a newer `put` or `hold`
of any priority moves the output again, so use `hold` for a command that must last.

**What was waiting never undoes it.** A lesser firing or request that a hold or an interlock has kept waiting ends if it would give an output another value than a `safety` `put` or `hold`
that has committed since it began. That is so whichever hold it waited for, and even if the `safety` hold has ended:

```
aborted b1.1.9: superseded at b1/kitchen/gas (it was kept waiting, and meanwhile the safety rule leak commanded ("open", false) in b1.1.8)
```

| what waited | result |
|---|---|
| A request | It aborts with `nok` and that text, or with `failover` if the leader changes while it waits. |
| A rule's match | It aborts with `superseded`, and the rule needs a new match, or a new value for a variable that `do` uses. A rule with an `alarm` line raises `missed`. |
| Events or tuples queued behind that match | They are superseded too, and the first 256 get a record each. They stay in their bags, and the rule takes only newer ones. A token serves the next match. |
| A stage after `then` | Its transaction committed before the `safety` one, so the plant ends as if the stage had come first: a `safety` `put` supersedes its command, and a `safety` hold puts it off until that ends. |

A match that begins under a `safety` hold is newer than the hold, and goes ahead when that ends.

A device keeps room for a `safety` command, so a hold below `safety` aborts with `nok` once it has too many. That is 100 on any 16 of its outputs.
A radio device has room for at most 100 in all, and for fewer if it has many points or long values: 40 of the longest string.

The check `whole-in-the-plant` of `rouse verify` judges both of these sections by what each device did.
