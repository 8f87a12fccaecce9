# A backup of 0.4.0 was refused for an aggregate in a template

**Found by.** An independent test of the upgrade from 0.4.0, on real processes. No release has it.

**Showed.** A site had `count of h/tag-* ("at", "{lab}")`. `restore` said that its backup's bags were not those of its site.

**Cause.** An aggregate's bag is named after what it counts. Since [the variable is filled in](../site-edits/aggregate-ignores-template-string.md), the same files give another name than the backup has.

**Fix.** The check of a backup leaves out the bags that come with rules. A shard already passes over a bag that its plan lacks, and counts an empty aggregate afresh.

**Cost.** A restore puts the new reading of the files in force, unless the same files are in force already. By reading, a backup is still refused if a label with `|` in it now gives a template other declared bags. Release 0.4.0 can restore that one before the upgrade.

**Test.** `BackupCheckTest`, and the case `old-backup-with-a-template-is-refused`.
