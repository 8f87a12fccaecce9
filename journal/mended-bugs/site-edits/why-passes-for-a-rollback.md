# A reason passes for a rollback

**Found by** reading: why-passes-for-a-rollback.

**Showed.** After `apply --why "back to version 7"`, a bare `rollback` was refused and suggested version 7.

**Cause.** The command parsed the reason to learn whether the last version was a rollback.

**Fix.** From cluster version 6 the catalog logs a rollback's target, and zero for any other edit. The API shows it as `rollback_to`. A version from before then has only its reason, and the command
still reads that: it can only refuse, and ask for the version's number.

**Test.** The case of this name.
