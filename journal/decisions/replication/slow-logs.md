# Fewer waits for the log

## The problem

A firing waited for two commits: one for its parts' numbers, and one for its decision. One across buildings waited for five. That is
nothing at 2 ms a commit, and most of the wait at a round trip of 100 ms. Worse, an entrance counts in its own building and in the campus
census, so it held its building's counter for 300 ms at a time. Eight entrances needed more than that allows, and every door of the building queued behind them.

## The numbers' commit

| option | verdict |
|---|---|
| Reserve numbers in the log ahead of use, and have a new leader skip them | Not built. After each failover every device would offer under a dead number, and a lock could belong to a transaction that no log has. |
| Send the prepare early, with the leader's term | Not built. The device would have to tell terms apart, in flash. |
| Let the gateway count a lock that the device took at its wake call, before the log has the number | Chosen. Nothing goes on the air that a later leader could contradict. |

The price is that a device which needs its prepare still waits for the first commit. At a round trip of 100 ms on 8 cells, the median door
went from 241 to 182 ms and the median lab from 245 to 224 ms, with the new radio protocol coming in between.

## Across buildings

`campus-peak` with 42 cells in two buildings and a round trip of 100 ms, in `rouse sim`:

| | p99 of `admit` | attempts that failed |
|---|---|---|
| Another shard's devices are told without waiting for that shard's log | 27 s | 69 |
| And a home's branches prepare on top of each other, while the home keeps their order | 6.3 s | 8 |
| And patience with a younger holder grows with the log's delay, and a firing is logged while its request travels | 2.6 s | 0 |

91% of firings then act within 1 s. An entrance in another building than the census still takes four round trips and three commits.
A counter that could be raised without being locked would remove most of that.

## Votes through a failover

Keeping votes for the next leader was not built. An actuator's vote may serve only one round, so the new leader has to call the room
anyway, and the sensors answer the same call.

## No patience for a round without devices

Patience that grows with the log's delay had a price. Clients that count in two or three buildings, in any order, often wait for each other in a circle, and
each circle then lasted three times the worst recent commit. At 40 requests a second on real processes of a busy machine, about 6 a second committed, where 0.1.0 managed
20 to 30 beside it.

| patience with a younger round that has no devices | real processes, against 0.1.0 beside it | simulated, 3 ms between nodes | simulated, 400 ms disks, one request a second |
|---|---|---|---|
| Three times the worst recent commit | about 0.3 | 713 of 1,803 commit | 17 of 45 |
| Three times the usual commit | about 0.65 | not run | not run |
| **5 ms** | about 1 | 1,142 | 44 |

Each figure is from one run, made before convoys. With those, the first and last rows give 1,330 and 1,430 at 3 ms, and 27 and 43 on slow disks. Such a load is still more than three counters can carry on a slow network. Taking the buildings in one fixed order would avoid the circles, and was not built.
