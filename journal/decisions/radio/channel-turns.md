# Turns in a cell, and rounds that cannot fit

## The problem

The shard put every transaction to the vote at once. In a burst they shared the channel evenly, so their sensors' votes aged and
had to be asked for again, and they reached their deadlines together. A rule too wide for its cell was tried for ever, and its
result blamed whichever device had not voted yet.

## Turns

The shard knows each path's hops and loss from the gateway, and starts rounds in a cell only while their votes add up to less than
some channel time. The rest wait and hold nothing. `rouse sim`, one seed each:

| channel time under way | `all-at-once --far`, p99 | peak on 8 cells, p99 | commits at load 8, 4 cells | at load 16 |
|---|---|---|---|---|
| no limit | 5.5 s | 297 ms | 13,980 | 19,305 |
| 300 ms | 6.3 s | 297 ms | 13,980 | 19,305 |
| **150 ms** | 4.3 s | 297 ms | 13,802 | 18,883 |
| 80 ms | 4.3 s | | | |

The first guess, 300 ms, never came into play under steady overload. There the gateway already paces reports, and busy doors
put many parts in one frame. Turns matter in bursts, and they give overload an explicit result that costs no frame.

Counting every device of every round was wrong, too. It held back the readers of a shared sensor and the chain on a busy latch,
which add next to nothing to the channel. A device that is already being asked now counts for nothing.

A turn first ended with the round's first votes. For a rule whose sensor votes before its actuators are bound, that was too early: the
chain on `shared-fan` grew without limit, and rounds died at their deadlines with their dampers locked. On one seed of five that waste had the fan
paced, and 12 firings of 400 were never served. With the turn kept until the last vote, none is. Shedding at 2 s before the deadline, in place of
1 s, gave a p99 of 6.0 to 8.1 s against 7.3 to 9.4 s on four seeds. It was not taken, since it sheds 270 attempts against 13, and a client that is shed does not try again.

## What the radio cannot carry

There are two estimates, because a wrong refusal of a `safety` rule is worse than a wasted try. The least time counts the
shortest frame on each hop, and only that refuses a round untried. The likely time is about 1.8 times as long on far paths. It raises the
alarm, and refuses a round only after one like it has run out of time. For 200 dampers three hops out at 20% loss they are 2.1 and 3.9 s.

## Keeping room for `safety`

Past capacity, a smoke rule should wait at most a quarter longer than at load 1. These are 4 cells with 12 smoke alarms in 32 s, in `rouse sim`, on one seed.

| | `smoke`, median (longest), ms | commits a second |
|---|---|---|
| load 1 | 254 (300) | 27 |
| load 8 | 574 (2,707) | 178 |
| and no other round begins in its cells for 450 ms | 509 (2,784) | 173 |
| and the gateway holds other asks back until the commit is told | 584 (1,863) | 184 |
| and 40 ms of votes under way, busy doors counted | 384 (630) | 98 |
| and 80 ms, busy doors counted, and the 450 ms | 394 (1,119) | 109 |

Only a channel that is never full helps, and that gives up 40% of all work and still misses. None was taken. The longest waits are single dampers that missed every copy of the commit.

## Many sensors in two seconds

`read-all` took 2.2 s, and 0.7 s of that came after the decision: the actuator's commit waited behind 200 releases. With the releases 150 ms later it takes 1.6 s.

When the first votes have grown too old, asking again rarely catches up, since that is slower than the first pass was. Commits of attempts, on one seed each:

| | 200 sensors | 240 | 2 cells of 60, far | of 70, far |
|---|---|---|---|---|
| all that are old at once, their votes void meanwhile | 9 of 11 | 2 of 24 | 7 of 30 | 1 of 21 |
| begin before the first votes are all in | 0 of 25 | 0 of 26 | 1 of 25 | 0 of 26 |
| oldest first, 12 at a time | 9 of 13 | 9 of 31 | 4 of 17 | 1 of 21 |
| **oldest first, 44 at a time** | 9 of 10 | 9 of 21 | 5 of 16 | 1 of 23 |
| start a new round in its place | 9 of 9 | 4 of 10 | 3 of 15 | 1 of 19 |

The last row also has the late releases. Beginning early was the wrong guess: the gateway puts such asks first, and the last first votes never came. About 60 far sensors
in a cell is the limit until a vote takes less of the channel. It takes 20 ms, of which 11 are unavoidable.

## After an outage

A sensor with a backlog of readings cannot vote, but each reading set its rule off, and the rounds kept the backlog off the channel. With rounds held
until the sensor has caught up, 38 far rooms (rough seed 188) had 55 failed attempts in place of 103, and the last of them came 5 s sooner.

## Offers of firings that wait

A firing that waited for its turn lost the vote in its report, and paid for a release, a call and a second vote. Keeping every such offer
took `shared-fan`'s worst p99 of five seeds to 6.8 s, since an offer lasts a second and its sensor keeps asking meanwhile. Kept only while the queue is no longer than
the rounds under way, it is 5.9 s.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### When the radio is full

A cell's channel carries only so many votes a second. If every transaction were put to the vote at once, all would run out of time together. So
the leader starts only as many rounds in a cell as can finish soon, judging by each device's hops and loss, but twelve in any case unless frames collide or calls are slow. The rest wait, and hold nothing.
A rule's later firings wait behind them too. In a short queue a firing keeps the vote that came with its report.

`safety` transactions never wait. `manual` ones go next, then `normal`, then `comfort`. One that is still waiting a second before its deadline is
**shed**: a client's request is refused with `overload`, and a firing aborts with `deadline` and is tried again. Either result names the cell.

A gateway that is short of processor time says so. Each level of its strain halves the rounds under way in its cells, down to one at a time, and then
puts up to 800 ms between them. So it finishes what it has begun, and its useful work levels off. A leader that is short of time itself limits the rounds of all its cells together.
In either case the newest transaction of a priority goes first, so that those which are served are served promptly.

Some rounds could not finish even on an empty channel. Rouse works that out from the paths that the gateways have seen, and allows for a radio
whose frames collide or whose wake calls are slow.

| a round of 16 devices or more whose votes in one cell | result |
|---|---|
| cannot arrive before the deadline, under any protocol | It aborts at once with `deadline`, and wakes nobody. |
| come from more sensors than can vote within 1.9 s | The same, whatever the deadline. |
| are only unlikely to arrive in time | It is tried. If it runs out of time, rounds as large abort at once for the next 30 s. |

The result gives the cause and the cure:

```
the votes of 600 devices in the cell b01/c01/gw take at least 6.3 s, and the deadline leaves 5.0 s;
lengthen the deadline, split the transaction, or add a gateway nearer to them
```

You need not wait for a fire to learn this. The alarm `too-slow` names each `safety` rule that
is unlikely to meet its deadline, and `crowded` names each cell that needs another gateway. That includes a cell where a round of any priority has just been too wide, unless
the default deadline would have done. `rouse plan` warns of the same for a site that is not yet applied, and of any other rule of 16 devices or more that is unlikely to commit.
It refuses a new or changed rule of that size, with exit code 2, if no protocol could gather its votes in time. Three hops out at 20% loss, a vote takes at least 10.5 ms. So one cell's limit there is 181 sensors, or 95 devices for each second of the deadline.
