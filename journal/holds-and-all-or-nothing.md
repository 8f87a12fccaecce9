# Holds, and all or nothing in the plant

**Problem.** With the fan held at 0, the README's rule committed and the dampers opened. Every check passed, because the checks judged tuples, and the fan's tuple had
changed. A `manual` hold also masked a `safety` `put` in silence. [A trial](bug-held-fan-open-dampers.md) showed the first in both one stage and two.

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

A `safety` `put` freed the rules that waited for the holds which it ended, and they undid it. [That is mended](bug-waiting-rule-undoes-safety.md).

A hold that comes after a commit takes its output, as it must. Only [an interlock](interlocks.md) keeps dampers and fan together then.
