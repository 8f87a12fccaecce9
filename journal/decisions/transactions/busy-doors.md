# A door that counts in another building

## The problem

On a new seed (921, real processes) the worst cell's p99 was 2,949 ms, where others had 550 to 660. At a load of 1.6 the same
cell left 20 firings unserved. I took it for a cell out of airtime. Its record showed one entrance, three hops out, with 3.4 badges
a second. Each firing began 4 ms after the one before was decided, and took 230 ms: a single server, 80% busy.

Rules that take events were already chained, but only if their `when` lines were at home. An entrance
[runs where the campus's counter is](../measuring/separate-machines.md), so its reader is in another building. I had known of that price and
thought it small. On two ordinary seeds, 43% and 51% of the event firings decided later than 240 ms had queued behind their own rule.

## Options

| | |
|---|---|
| Run such rules at their reader again | The counter is then held across a round trip between shards, which was the worse limit. Not tried again. |
| Guess at home which event each firing takes | No new field, but the home's copy of the bag lags its owner, so a guess can be wrong. Not built. |
| **The owner says what it has bound to take** | One field in an answer that is sent anyway. The owner chains the firings as it does its own. |

A commit's event stays in the home's copy until the owner's change arrives. The rule remembers such events, or it would start a
firing for each, and that one would then sleep through the next real event for up to 50 ms.

`rouse sim`, 300 cells:

| seed | | p99, ms | `admit` p99 | worst cell's p99 | within 1 s |
|---|---|---|---|---|---|
| 921, 20 s | one at a time | 274 | 257 | 1,048 | 99.978% |
| | chained | 270 | 245 | 663 | 100% |
| 51, 60 s | one at a time | 282 | 275 | 734 | 99.998% |
| | chained, with a few other changes to the radio | 275 | 246 | 529 | 99.998% |

## What an independent review found

12,000 seeds and my own tests had passed. The review proved two faults, both of which the old way had prevented by accident.

- **A queue in a store bag lost its order.** After an abort, the new firing reached the owner before word of the dead ones, passed their 12 tuples
  by, and took the 13th. A home's takes in one bag are now chained, so it is dropped with them. `rouse verify` judges the order only of devices' events.
- **A rule that fills its own queue escaped the throttle,** with 247 commits in 19 s against 78. The lagging copy looked like the end of its match.

A rule whose `when` lines span several buildings still has one firing at a time.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Across buildings

Only the shard that owns a bag binds lines in it, and only that shard talks to its devices. Its share of a round is a **branch**.

1. The home asks each branch to bind its lines, and then to gather its votes.
2. The other shard logs a promise before it says yes. From then on it keeps what it holds until the home tells it the outcome.
3. The home logs the decision, and repeats it until the other shard has logged it too. That shard's devices are told as soon as it hears.

Several transactions of one home can hold promises on one tuple at once, each on top of the last. The home commits them in that order,
so a crowd on another building's counter costs one round trip between them all. Such a chain is a **convoy**. Transactions of other
homes that want the counter wait for it to end, and it takes in newcomers only for half the time of a commit. Then the counter's own
building goes first, since its transactions are decided at once. Priorities are kept throughout.

A firing is not prepared on top of a transaction that makes its match, but waits for that to commit. Its home then sees the match before it marks it as fired.

A home binds its own counter last, so that it is never held while another shard is slow. Two homes that count in each other's buildings would so wait for each other in a circle.
Once a home's transaction has had to queue for its own counter behind another shard's, the home therefore takes that counter in the order of the buildings' names, for ten minutes.
Its transactions then form convoys too, and go on to the other building together.

Two requests to one shard travel together when the second needs nothing from home. A firing that lies in another building so makes two
trips there: one to bind its match and its actions, and one to gather the votes, bind the counter and promise.

A branch tells its home how long its events have left, so the home never commits one that has expired, even if it hears no more.

An abort is not repeated. A branch that has heard nothing for 200 ms asks, and a transaction that the home does not know has aborted.
Messages between shards may be lost, late or repeated. Each branch has a token that later messages name, so a late copy cannot stand in for it.

If lines in two shards share a variable, the home tries the first shard's solutions oldest first, up to 1,024 of them, or until their values have a million characters. The same limit holds for the choices of `do` that it tries for an `else`.

A rule whose `when` reads another building's bag follows that bag's changes. The owner keeps the last 4,096 changes, up to 4 MiB. A home
that falls further behind fetches the bag whole, and records that each rule on it may have missed a match, unless that bag has not changed.

Store bags that weigh more than 4 MiB together (see Limits) are fetched in pages, at the `apply` as after falling behind. Until the last page
the rules that read the bag stand still, and `explain` says so. They do not see a match that begins and ends in that time. Paging needs
cluster version 3, so finish an upgrade before a rule begins to read such a bag.

A rule sees each commit whole. If one changes watched bags in several buildings, the first share to reach the rule's home names the
writes of the others, and the rule is matched as if they had come. A rule with alternatives also sees each commit that its home decides from that moment.
Any other commit counts from when it was decided, however long its news is held up, since leaders measure how their clocks stand to each other. So a match that a client
hands from one building to another is one match. A share whose first word of the commit was lost counts from when its building heard of it.
