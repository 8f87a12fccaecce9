# A table of stored state against lifecycle paths

**The problem.** Of 95 bugs of 0.3.0 that were traced to their causes, 18 were state that one path had left out: a failover, a pause, a backup, a restore or an edit.
No other cause had as many. Each field is carried through each path by hand, and 0.4.0 added many fields.

| option | verdict |
|---|---|
| Key devices by a lasting id, and make a backup a snapshot | It would remove two paths, and change every stored format. Not tried. |
| A row for each field, nested ones too | Most would only repeat their message's row. |
| A row for each group of top-level fields that share a fate | Chosen: 39 rows for 118 fields and four kinds of file, by nine paths. |

The table is `servers/coordinator/src/test/resources/lifecycle.txt`. `LifecycleTableTest` fails on a field with no row, a row that lacks a path, or a named test
that is gone. Of its first 351 cells, 193 name a test. The others were filled in from the code and the manual.

`EveryFieldTest` covers three columns with no help from a field's author. It fills every field of a shard's state by reflection, five levels deep, and takes that through a snapshot,
a new leader's copy and a device's rename. It found nothing lost.

**What filling it in found.** Each cell that could not be written down honestly became a test, and each of those failed.

- [A limit alarm judged a backup's reading](../../mended-bugs/backups-and-recovery/limit-alarm-judges-a-restored-reading.md), and timed a delay from before a pause.
- When a gateway showed that a lost cluster had gone further, the ids of raised alarms passed that cluster's, and those of conditions did not. Two places lifted the ids,
  and only one had learnt of conditions. They now share a method.

**Left as it is.** A renamed device's shelving stays with the old name, and the leader of the moment counts its wasted charge afresh. The first errs towards calling somebody, and the
device's own meter bounds the second.

**Limits.** The test cannot tell whether a cell is true. A gateway's files and a device's flash have no rows.
