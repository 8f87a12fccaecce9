# Trying to break the fixes for bad days

A tester who wrote none of them had half an hour, on a busy machine, so the times here are no benchmarks. The examples differ from those
that the fixes were made for.

## Found

- [A cell stayed with a gateway that could not hear its devices](../mended-bugs/replication-and-overload/cell-stays-with-a-deaf-gateway.md). Mended.
- [Deep sleepers stay locked, and overspend, after an outage](../open-bugs/sleepers-after-an-outage.md). Open.
- **Differing cluster files can found a second cluster.** Coordinators 2, 3 and 4 held one. With 3 and 4 down, 2 was emptied and started with
  1 and 5, on a file that listed only these. They founded an empty cluster, for which 0.4.1 would have waited for coordinator-3. On their return 3 and 4
  did not join it. They still listed their building, and waited for 2. The three could not have known of them, so the guide now warns of it.
- With two of a site's three disks slow, the status calls both safe to restart, though commits would go on waiting for the other. They
  already do, so it was left.
- `plan` refuses a rule of 64 distant sensors that is in force and has committed, if it is only renamed or loses a sensor. `apply` takes a change to it.

## Held

| What | How | Result |
|---|---|---|
| Choice of gateway | Real processes. Rules with `then`, an event every 0.6 s. Either link slow, both, the two in turn every 4 s, then the backup killed. Two new gateways; a backup of 0.4.1 with old firmware; one with new firmware, before and after the fix. | In all four runs every event acted once, in order, and stage by stage. The cell left a slow gateway within 3 s. Under flapping the slowest firing took 4.3 s, but for 11 s before the fix. |
| Slow disks | Real processes. One and then two of a site's three at 300 ms a sync. | The site's spares, `disk-slow` and their recovery were right. |
| Founding | Five real coordinators with overlapping files that disagree; a new coordinator-1 beside a cluster of 2 to 4. | None founded, and each said why. |
| Spare connections | 16,984 unfinished requests. | `safety` committed by HTTP, `rouse put` and `rouse txn`. A status was shut out. |
| Conversion of flash | 26 devices that 0.4.1 had run for 133 commits, with three holds, a committed part not yet applied and 30 unlogged events. Six kills within 250 ms of the flash's first change. | All values, holds and events survived. A hold of 100 s ended after 100.4 s. 0.4.1 then refused the flash and left it alone. |
| A swamped cell | Simulated. 80 events a second, and `safety` rules with `then`. Calm; gateway and leader killed; readers' power cut, with events that expire in 3 s. | All checks passed, and all 18 `safety` matches were served, within 1.1 s but for the kills. In the calm run each event that did not act was counted by `overflow` or had an aborted attempt. |
| Batteries | Simulated hours. A button at 3 Hz; a sensor that chatters at 3 Hz; a dead actuator; a rule that feeds itself. | All checks passed. None of the button's events was refused. The others were slowed, and the sensor's last value arrived. |
| Deep sleepers | Simulated. Mixed periods of 97 to 900 s, `then` and `safety`, a dead valve, jamming, and all coordinators killed. | All checks passed, but for the bug above. |
| `plan` | The rule of 64 sensors, left alone or beside another edit. | Only a warning. |
| Soak | `--plant`, 60 seeds from 131,000,000. | Every promise held. |
| The chip | `radio/chip/build` and `demo`, as the page says. | The fan was cut with its lock, and all three acted once, the fan first. |

## Not reached

Cells that several buildings share, wired equipment during a handover, and a lossy radio link on real processes. Founding with five replicas, or beside
0.4.1. The `battery` alarm turning `high`. A flood that keeps displacing the spare connections. `plan` where frames collide. It is not known which of the
kills fell inside a conversion's writes.
