# A bag that turned everyone away

## The problem

Once, on a machine short of processor time, 230 transactions in a row failed on one store bag, until the next election.
Four messages from another shard do it:

1. The home asks this shard to bind some lines. It does, and answers.
2. An older transaction makes that branch give way.
3. The home has waited 100 ms, and repeats its request. This makes a new branch, which queues behind the older one.
4. The answer to 1 reaches the home, which sends its next request. The shard took that for the new branch's, and
   overwrote the lines under which the branch was queued. It could then never be taken out of the queue.

## Why 100,000 seeds missed it

There were two causes, and either was enough.

- **The messages never crossed.** An answer has to be in flight while the home repeats. The simulated network kept order,
  lost what it did not deliver, and took 50 ms at most. A lost answer makes the home repeat, but then no next request follows.
- **Nothing would have noticed.** After the last fault the seed probed each device, but no store bag.

To measure the first, step 4 was made to throw. In seeds 1 to 3,000 it never did. With `Crosstalk`, which holds messages
between shards up for as long as 440 ms, repeats them and reorders them, it did.

## The options

| option | verdict |
|---|---|
| Take the branch out of the queue before its lines are replaced | Mends this bag. But the new branch would then be prepared with none of its lines bound, and only the home's check of the token would stop it. |
| Remember the rounds that have been dropped, and ignore their repeats | Needs a bound on that memory, and a new leader has none of it. |
| Each request after the first names the token of the branch that answered | Chosen. A branch that the home has not heard is ended, whatever state it is in. The overwrite is now a checked invariant. |

`rouse verify` gained `no-bag-blocked`, and the seeds probe store bags.
