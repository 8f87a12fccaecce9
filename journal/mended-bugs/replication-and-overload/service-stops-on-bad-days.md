# service-stops-on-bad-days

**How it showed.** On 0.2.0 and 4 cores, `checks/independent/run --seed 9103 --coordinators 5 --long --every-fault` failed `keeps-serving` under `far`, and after
`no-gateways` and `no-coordinators`. Seed 9102 with `--coordinators 5 --upgrade-from` failed it under `cut`.

**What was tried.** The first command was run twice on builds of 0.3.0, and the second once from 0.2.0, each on 4 cores. `keeps-serving` held in every stretch that was played to its end,
though it now also counts rules with `then` on far links. The first of the two long runs was stopped while it settled, and its record was judged as far as it went.

| stretch | presses | median wait | p99 |
|---|---|---|---|
| `far` | 422, 426 | 754, 770 ms | 8.9, 14.3 s |
| after `no-gateways` | 88, 101 | 75, 125 ms | 0.6, 110 s |
| after `no-coordinators` | 90, 83 | 143, 100 ms | 0.7, 1.8 s |
| `cut`, after the upgrade | 115 | 72 ms | 0.6 s |

**Cause.** Not established: the failing records were not kept, and 0.2.0 was not run again. These runs show three things that use up the margin.

- Under `far`, 23 and 14 presses waited over 5 s, where one in ten may. All belonged to rules with two stages after `then`, whose presses queued up.
- In the second run a rule was held back for 447 s, to spare a device in another building, after five attempts that starved gateways had spoilt.
  That build lacked the pacing that ends with its cause.
- Five coordinators under this load left 4 cores under 4% idle during the brief faults. The hardware lag does not show that: its p99 was 13 ms.

**Fix.** None of its own. The seed does not fix the timing, so no test shows the failure.

**Also found.** Both long runs broke the bound on actions while the gateways were [starved](../transactions/frozen-gateway-keeps-locks.md), and in both `member replicas 3` did not finish within 120 s when a coordinator had died just before it.
