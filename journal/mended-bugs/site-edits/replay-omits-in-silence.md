# A replay left out readings from before a rename

**Found by.** Reading, and then a test on real processes.

**Showed.** A sensor set a rule off and was then renamed. A replay of that time said that another fan speed "would have done the same".

**Cause.** Trends stay under the name that a device had, and the replay asked only for today's.

**Fix.** `FormerNames` walks back through the versions of the site, and the replay asks for each stretch under its name. If a version is no longer kept, the answer says that it is incomplete.
Commits older than the history were listed with this bug, wrongly: such a search reports them as missed, which the replay passes on.
That does not hold [after a restore into a new cluster](../backups-and-recovery/replay-is-refused-after-a-restore.md).

**Cost.** A replay loads each version that was in force during its time, and compiles those whose devices differ.

**Test.** The case `replay-omits-in-silence`.
