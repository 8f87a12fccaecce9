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
