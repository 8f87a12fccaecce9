# An overloaded leader names a healthy sensor as unheard

**`honest-doubt` failed in all three runs of one building of 900 cells, 7, 6 and 5 times. It is not traced, and may be the shard's fault or the check's.**

The command is `benchmarks/scenario campus-peak --cells 900 --buildings 1 --seconds 20 --seed 63101`, at `a6a2618af`, on 32 cores, with the files of the reference generator. No fault was injected, and no leader changed after the start.
The leader [served just over half of the firings](../runs/large-and-uneven-sites.md), and recorded about 28,000 as `missed`. No other check failed. 0.4.1 passed its own checks on the same files.

The records were not kept. This is what each run printed of its first violation. All three attempts were `aborted`, with the reason `missed`.

| message | transaction | begun; decided, ms |
|---|---|---|
| occupied:b01/c263/ward-1 names b01/c263/ward-1/window as unheard, and nothing kept it from being heard | b01.1.57691 | 29,305.723; 29,403.519 |
| purge:b01/c225/lab-2 names b01/c225/lab-2/hood as unheard, and nothing kept it from being heard | b01.1.73048 | 31,780.127; 31,862.608 |
| occupied:b01/c860/ward-1 names b01/c860/ward-1/window as unheard, and nothing kept it from being heard | b01.1.72882 | 34,554.074; 34,626.054 |

Each names the rule's second sensor. A guess is that the leader's own backlog delayed that sensor's answer, which the check does not count as a reason for silence.
`8f7567472` came later and changed when a commit is marked as a repeat. These runs were not repeated with it. The next step is a run with `--out`, and `benchmarks/slice-record` on one of the rules.
