# Measuring the finished whole

## What new seeds found

I had tuned on a few dozen seeds, and expected the last runs only to confirm them. Each kind of run found something.

| run | found |
|---|---|
| Real processes at 300 cells, seeds 921 to 923, at `d4964d3`: p99 278, 278 and 290 ms | One [door that queued behind itself](../decisions/transactions/busy-doors.md), with a worst cell of 2,949 ms. Seeds 931 to 933 then gave 276, 266 and 278, and worst cells under 600. |
| The surge on real processes | [Safety rules did not keep their wait](../decisions/radio/right-of-way.md). One simulated run had said that they did. |
| 123 small runs on other machines | Three failed to start. Those machines give outgoing connections the ports from 16,384, where the runner put its workers. |
| The cold start | 1.5% to 1.8% in the three runs that it was accepted on, and up to 2.4% in the next twelve. Three runs say little about a maximum over 40,000 devices. |
| 100,000 simulated seeds | [Three faults of progress](../decisions/testing/seeded-simulation.md#the-last-sweeps). |

## A starved host

For the last four runs of the alternating benchmark, the machine's processors waited 1,300 to 2,100 s in all for their host, against 10 to 170 s before.
The simulated radios then ran up to 2.5 s late, and every time-out was wrong. Rouse served 52% to 58% of the firings, and broke the bounds on locks and actions
(15, 10 and 6 locks; 71, 8 and 13 actions). Nothing was half applied for good, taken twice or lost.

I played that seed once more on an idle machine, to tell the seed from the host, and it passed under all three faults. The docs give both. I did not find out
whether the bounds fail only because the radios were late, or would also fail if the coordinators alone were that slow.

## Why I stopped short of 250 ms

With doors chained, the slowest 1% are mostly rooms three hops out, where nearly half of all frames and calls are lost. An almost idle campus already
has a p99 of 202 ms. The [searches over the scheduler's constants](../decisions/radio/ready-at-a-call.md) are flat. Keeping busy rooms awake would help, but the 460 µC that a firing has
to spare buy under 80 ms of one device's listening.
