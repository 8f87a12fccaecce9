# A torn record moved an output twice

**The bug.** A boot writes its last record again before it acts on it, since a torn record can read as whole only once
([nor-flash.md](../../decisions/devices/nor-flash.md)). With six pages live and the last one full, a checkpoint stands in for the copy, and the boot did not
wait for it. After a second power cut the record could be gone, so the output moved back and was then commanded again. Frames that
needed no write of their own did not wait either.

**Why no test saw it.** The journal's model promised only that a *confirmed* turn stays. It now also promises that for whatever a boot
has acted on, in every run of `JournalPropertyTest`, and one run tears each record at the end of a page.

**The fix.** The last record counts as unwritten until the checkpoint is whole, as it does until its copy is. The first boot after
0.4.1, whose conversion is such a checkpoint, waits too.

**Not chosen:** a checkpoint of the state before the last record, followed by the copy. The old record's page would have to stay live,
and a ring has no such page. It would gain one thing: if the power fails in the very write of the checkpoint's seal, the next boot
drives the output as it should, but has no last record whose lines it could repeat on the debug port.
