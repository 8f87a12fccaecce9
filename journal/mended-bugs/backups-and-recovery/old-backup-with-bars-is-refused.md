# A backup of 0.4.0 was refused for a bar in a label

**Found by.** An independent reading of the fix of templates. No release has it.

**Showed.** With a label `a|b`, a template's `where` took one more device than in 0.4.0. The backup's bags were then "not those of its site". A cluster that had been upgraded, and had not applied its site since, could take no backup, since the writer makes the same check. If only rules differed, a restore added them in silence.

**Cause.** A backup has the site's files, and not what they were compiled to.

**Fix.** `BackupCheck` tries both readings of label tests. The bags decide, and if both fit, the backup's format does. The old reading is marked by a file of comments in the restored site, so it lasts through later backups and rollbacks with no new field. It is added only if the readings differ.

**Cost.** The site of an old backup is loaded twice.

**Not covered.** A backup that is taken after the upgrade and before the next `apply`, and in which only rules differ, is restored in the new reading, as that `apply` would be.

**Tests.** `BackupCheckTest`, and the case `old-backup-with-bars-is-refused`.
