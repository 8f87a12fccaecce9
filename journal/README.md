# Journal

Entries describe the project as it was when they were written. [The manual](../README.md#documentation) describes it now.

| Folder | Each entry has |
|---|---|
| [decisions](decisions/README.md) | A problem, the options that were tried, their measurements and the choice. Designs that lost lie beside it as patches. |
| [open-bugs](open-bugs/README.md) | How a [known issue](../docs/reference/known-issues.md) shows, and what has been tried |
| [mended-bugs](mended-bugs/README.md) | How a bug showed, its cause and its fix |
| [runs](runs/README.md) | What a measurement, a hunt for bugs or a review found. Start with [where the time goes](runs/where-the-time-goes.md). |

After you add an entry, run `journal/index`. To move one and mend its links, run `journal/index --move OLD NEW`.

## Twenty key decisions

### The main job

- [The leader schedules against what it has proposed](decisions/transactions/leader-state.md)
- [A hot tuple chains its transactions, and does not queue them](decisions/transactions/hot-tuples.md)
- [One timeline decides when a rule fires](decisions/rules/match-timeline.md)
- [A sensor's report carries its vote](decisions/radio/vote-in-the-report.md)
- [The wake call asks for the vote](decisions/radio/ready-at-a-call.md)
- [The radio scheduler](decisions/radio/radio-scheduler.md)
- [A later stage keeps its votes](decisions/holds-and-stages/held-stages.md)

### Safety

- [The device's flash makes it act exactly once](decisions/devices/device-flash.md)
- [One record for each output, and one judge of every command](decisions/holds-and-stages/one-output-one-judge.md)
- [A `safety` put latches its output](decisions/holds-and-stages/safety-latch.md)
- [Holds keep all or nothing in the plant](decisions/holds-and-stages/holds-and-all-or-nothing.md)
- [A rule can go ahead without a device](decisions/holds-and-stages/absent-devices.md)
- [A time is measured, or unknown](decisions/replication/measured-time.md)

### Failures and load

- [How much of MicroRaft is used](decisions/replication/microraft-adapter.md)
- [Rejoining and recovery are one quorum rule](decisions/replication/rejoin-and-recovery.md)
- [A site works alone](decisions/several-sites/site-alone.md)
- [A penalty ends with its cause](decisions/overload/penalties.md)
- [One intake rations a leader's time](decisions/overload/one-intake.md)

### Knowing that it works

- [The real code runs in a seeded simulation](decisions/testing/seeded-simulation.md)
- [An independent check judges real clusters](decisions/testing/independent-check.md)
