# The leader schedules against what it has proposed

## The problem

The main job has two log writes on its path: one before the devices are asked and one for the decision. Hot counters
add a third demand: a building's counter is taken 60 times a second, and the lopsided campus takes one 2,000 times a
second. If each taker had to wait for the last one's commit (1 to 10 ms), the counter would saturate.

## Options

Only the third was built. The first two were rejected on the arithmetic above, not measured.

1. **Schedule against committed state, and lock until commit.** Simplest. A hot tuple is limited to one transaction for
   each commit: 100 to 1,000 a second.
2. **Committed state plus an overlay of proposed changes for store bags only.** Samples, marks, numbers and joins would
   each need an overlay of their own, or a wait. Every one is a place for the two views to disagree.
3. **A second whole copy of the state, to which the leader applies each fact when it proposes it.** The same `apply`
   serves both copies. The scheduler is synchronous and never sees a commit, and all that leaves the leader goes through
   one gate, `Proposals.afterCommit`. It costs the leader twice the memory and apply time, and a copy at each election.

## What followed from it

- **Every sample is logged,** meters too (350 a second on the campus), where the design logged only those that rules
  depend on. The mirror is then complete, and the leader can bind every line itself before waking anyone.
- **A device's number is a plain counter from the log,** not (epoch, term, counter). A prepare leaves only after its
  number is committed, so no device ever holds a number that a new leader has not heard of. That would cost a commit's
  latency, but the wake call is sent at once (`expect`) and takes 16 ms, which hides it.
- **The floor is stronger** than the design's: below it every number is over, not merely decided. A device can then drop
  a stale lock from any later prepare, with no question asked.
- **A vote waits for the samples before it,** instead of `Decided` recording sample numbers to be ignored later. A quick
  true-false-true then needs no rule of its own: the match is seen to end, and begins again.
- **Keys are in byte pages,** not a map: ten minutes of answers is millions of objects, and a snapshot can share pages
  that are full.

## Wrong guesses

- I first let a shard tell another "that commit is settled" after its pending entries had committed. A deposed leader
  has none pending, and does not know of a branch that its successor prepared. The home would have forgotten the
  commit and later presumed an abort. Anything that speaks of what is absent from the log now waits for a new entry.
- A commit first named only the transaction and round. A late copy of the first request, reaching a new leader after
  the commit, would have prepared the ops again and had them applied twice. A commit now names the branch's token.
- The wall clock looked good enough for keys and `when for`. A jump forward would have forgotten keys and fired early,
  so they run on a steady clock that cannot run fast.

Both of the first two were found while writing the code, by asking of each message what a deposed leader would say.

## Two details, in 0.5.0

An answer such as "there is no such key" depends on what is *not* in the log. It waits for a new entry to commit, which
a deposed leader cannot achieve.

A sensor's vote must be under 2 s old at the decision, including an allowance for the log's recent speed. In a slow
round, the leader asks again for the votes that are getting old.
