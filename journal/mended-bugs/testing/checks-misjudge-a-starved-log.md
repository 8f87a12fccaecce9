# Two checks misjudged commits that waited in a starved log

**Showed.** Some runs of `benchmarks/overload` failed `no-silent-miss` one to three times, and some `fresh-votes`. One record was kept, of three buildings, with three of the first and two of the second.
In all five the product had kept its promise, and the check was wrong.

## `fresh-votes`

[The promise](../../../docs/reference/promises.md#valid-at-the-device) is 2 s at the proposal, and a report if the log then stalls. Times are in seconds of the run.

| commit | sensor locked | proposed | room changed | committed | reported age |
|---|---|---|---|---|---|
| `b02.1.1839` | 31.46 | 32.34 | 36.35 | 39.42 | 8.27 |
| `b03.1.2944` | 41.90 | 42.06 | 42.08 | 45.48 | 3.74 |

Both were proposed before the room changed, and both were reported, with an age that reaches back past the sensor's lock. The check read a report only if a fault of coordinators was on record, and a lack of processor time is on no record.

**Fix.** On real processes it reads the report without a fault. It still rejects a missing report, an age that is too low, and a vote that was stale at the proposal. In simulation a stall still needs a fault.

## `no-silent-miss`

`purge` takes a token and puts `purging`, and `settle` does the reverse. `b03.1.2793`, a `purge`, was proposed at 41.10 and committed at 44.74. Meanwhile its locked sensor held back 632 ppm (41.11), 2,323 (42.33) and 543 (44.16).

The check dated the store bags' change at 44.74. So it saw high CO2 and a free token from 42.33 to 44.16, and demanded a second attempt of `purge`. But the commit read the reading before those three, so it comes before them in any serial order, and the only token was gone.
The matches were those of `settle`, and both had an attempt, begun at 41.25 and 44.21. The other two findings are the same with the rules exchanged.

**Fix.** A commit with a stale vote changes its own building's store bags at its proposal. The check now demands the attempts of `settle`, which it did not before.

## Tests, and what is left

`StalledLogChecksTest` has legal and illegal histories. The kept record now passes both checks. A separate count over it found 14 commits whose reading had been contradicted at any time over 2 s before. Each was reported with enough age, and the worst was 0.1 s stale at its proposal.

- The time of a proposal is the commit's less the reported wait, so it is the cluster's own word. A slow commit with no report is still dated at its decision, and could raise the same false alarm. Recording `proposed_us` would end that.
- `fresh-votes` counts only a contradiction that lasts up to the commit, so it judged 2 of those 14.
- The same record fails `honest-doubt` 40 times. The 20 that the report lists are doubts of two leaders of term 6, just after they took over. That check too wants a fault on record. It is unchanged.
- The runs in [the table](../../../docs/reference/benchmarks.md#overload) kept no records, nor did a starved `power-cut` that failed `fresh-votes`. That they had these causes is not shown. Four more runs, of 40 to 60 cells with credits, passed the old checks, though three of them collapsed.
