# Safety rules in a full cell

## The problem

Under `--surge 3,40,30` the rule on 200 dampers took 706, 993 and 1,033 ms on real processes, against 440 to 624 ms at the peak.
The target is that `safety` rules keep their wait. One simulated run had shown 540 ms, and I had believed it: a scenario has a
single alarm, so a run is a single sample.

Its frames already went first. But each gap between them was filled with other firings' calls and prepares, and their answers
joined a first-come queue ahead of the next safety frame. Such a rule waits for its slowest cell, which in a surge is nearly full.

## Options

`rouse sim` on 21 cells for 32 s, with an alarm every 4 s: 64 alarms over seeds 61 to 68. That is far more alarms than a real site
has, so it overstates the cost to others. Each figure is the mean over the seeds. In an idle campus the rule takes 401 ms.

| other work waits | the rule's p50 at load 3, ms | everybody's p99 | the rule's p50 at load 1 | everybody's p99 |
|---|---|---|---|---|
| never | 823 | 506 | 528 | 282 |
| at any load, for up to 1 s (56b90ec) | 527 | 791 | | |
| the same, polls too, and for 150 ms after (56b90ec) | 508 | 1,313 | | |
| above 35% busy, for up to 0.6 s (56b90ec) | 516 | 717 | 494 | 359 |
| above 55%, for up to 0.6 s (56b90ec) | 574 | 674 | | |
| above 55%, for up to 0.8 s, and not for a device that seems dead | 541 | 709 | 528 | 311 |
| the same above 68% | 631 | 668 | 529 | 282 |

I took the highest threshold at which the rule keeps its wait, since the order of degradation puts safety first. The limit of
0.8 s kept it from starving others: without it, safety rules that never pause left 101 of 400 other firings served in
`RightOfWayTest`, against 362.

## It hurt failovers

After a leader's silent fault the same rule locks its dampers again, just when the other rooms have a backlog. So work that is 450 ms old
now passes. These are 84 seeds from 3,000 of `failover-peak --cells 21 --seconds 10`, half paused and half isolated.

| | unserved around the fault | late | the rule's p50 at load 3 | everybody's p99 there |
|---|---|---|---|---|
| No right of way | 24 | 249 | 823 | 506 |
| Above 55% | 45 | 324 | 541 | 709 |
| Above 68% | 25 | 264 | 631 | 668 |
| **Above 55%, and late work passes** | **18** | **245** | **582** | **591** |

That also starves nobody, so the limit of 0.8 s no longer changed what the test saw, and it was removed.

## Wrong guess

I expected the wait between votes and outcome to matter, and so held others back for 150 ms after the last safety frame. It gained
19 ms and cost the others over half a second.
