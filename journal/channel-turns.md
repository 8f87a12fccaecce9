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
