# An hour at the peak, on real processes

**The question.** In 0.4.1 the busiest door stopped opening at minute 18, and 92% of firings were served by minute 45. Is the peak level now?

```sh
./rouse generate campus-peak /tmp/hour --ordered --cells 36 --buildings 3 --seconds 3600 --seed 52711
./rouse run /tmp/hour --out /tmp/hour-record
```

One run at `dcab09951`, on four cores of a machine whose other 28 were full. It is an eighth of the campus: 4,800 devices and 241 firings a second. **The full campus has not run for an hour.**

| minutes | firings | unserved | p50, ms | p99, ms | longest, ms |
|---|---|---|---|---|---|
| 0 to 10 | 144,595 | 0 | 84 | 329 | 1,107 |
| 10 to 20 | 144,808 | 0 | 81 | 316 | 1,624 |
| 20 to 30 | 144,579 | 0 | 81 | 318 | 3,325 |
| 30 to 40 | 144,675 | 0 | 82 | 329 | 1,327 |
| 40 to 50 | 144,688 | 0 | 80 | 329 | 1,489 |
| 50 to 60 | 144,618 | 0 | 80 | 333 | 1,440 |

All were served, and the last ten minutes' p99 is 1% above the first's, where 5% is allowed. Every check of `rouse verify` passed. The 101 aborts all came in the first nine minutes.

The record has 3.8 GB, and checking it takes over 20 GiB of heap. Three checks took time in the square of its length. `true-health` and `whole-stages` are mended. `then-order` still takes about seven minutes.
