# Checks that are strict and still sound

## The problem
The same checks judge one 300-cell run and a great many small seeded runs with random rules and faults. A false alarm
in one seed of a thousand buries the real bugs, and a check that excuses everything finds none. Three things make a
plain replay wrong:
- Devices know part numbers and not transaction ids, and every replica writes each decision, again on replay.
- A shard hears of different devices in an order of its own, so "the match ended" has no single true time.
- Decisions of two shards are ordered only by two clocks.

## Choices
**Raw parts and a merge.** Each process start gets its own file, so a kill can tear only a last line. The merge joins
numbers to ids. Putting ids on the radio would have cost airtime for the record's sake alone.

**Tuple lifetimes, not a replay in decided order.** Replaying commits by their decision times is the obvious check, and
it fails a legal history as soon as two shards' clocks differ by more than the gap between a put and its take. The
first plan to mend that was a topological sort before the replay. It was dropped on paper: moving one commit can carry
it past another of its own shard and break a `none`. Now each tuple has a putter and a remover, and one predicate says
"surely before": log order within a shard, clocks less their uncertainty between shards. Commits of one log entry share
an instant, and are still ordered exactly. That is where a batching bug would hide.

**The serial order is a cycle search,** with real time as a chain of moments (3n edges). It catches write skew that the
clocks cannot. `none` has no edges in it, because each would be an either-or; `valid-at-decision` judges those.

**Commit order is demanded only for each actuator.** Parts on different points of a device commute.

**Matches are judged a line at a time.** Counting matches in true time raises false alarms. With `if ?a < ?b` on two
sensors, a rises (the match ends) and then b rises (a new one begins); a shard that hears of b first rightly sees one
match. So `once-a-match` takes any possible end as an end, and `no-match-forgotten` takes only ends that the shard must
have seen. Between the two is a band in which either answer passes.

**`whole-transaction` does not use the matcher.** It works each line out again from the ops, so that a matcher's bug
cannot vouch for itself. `no-match-forgotten` does use it, to ask whether a firing was possible.

**A lost majority is inferred from the faults,** not from what the coordinators say. Otherwise a shard that failed to
elect a leader would excuse itself from the time bounds.

**A reading is dated by its device's `sample` line,** and by the scenario only if the device had no power then. At first
commits were placed by the scenario's time, and matches by the `sample` line. On one machine the two are equal. On
several, the merge corrects each clock, and a correction of +0.531 ms gave each commit to the match before its own. One
run failed `no-silent-miss` 4,108 times, on matches such as a rule's last, and a real miss could have hidden behind the
next commit. The run's power cuts were the first suspect, and had no part in it. Adding the clocks' uncertainty to the
comparison would have misplaced the commits of matches shorter than that.

## Measured
600 random scenarios under `rouse sim` (16 devices, two buildings, seven random rules, 25 requests; 446 with faults;
22,975 commits) raised no violation. Each record was then damaged once in each of five ways, by a throwaway script:

| damage | caught, of 600 |
|---|---|
| an `act`, `add` or `take` repeated | 600 |
| an `unlock` dropped | 595 |
| a commit turned into an abort | 578 |
| an `act`, `add` or `take` dropped | 563 |
| a rule's last firing erased, with its device lines | 528 (242 by `no-match-forgotten`) |

The misses were not examined one by one. Some such damage leaves a legal history: a command that a later line replaces
need not act, and a wipe ends a lock or settles a part.

On a made-up record of the full campus (260,336 commits, 3.2 million device lines, `-Xmx4g`, 32 cores shared with other
work at a load average of 35 to 85), `rouse verify` first took 50 s. Forward play for `no-match-forgotten` and working
out each wait several times were the largest parts. With waits kept, commands that no rule reads left out of the play,
and the checks side by side, it took 28 s at a load of about 35. The live heap was 830 MB, so ten campuses should need
about 8 GB; that was not run.

The made-up record's author forgot that a rule fires when it is installed. `no-match-forgotten` reported eight wards
that had stayed vacant from time 0, which was right.
