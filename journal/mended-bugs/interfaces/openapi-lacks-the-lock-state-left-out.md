# The API's description lacked the lock state `left-out`

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A strict generated client could not read `/v1/locks` while a command was left out.

**Cause.** `Inspector.row` gained the state, and the enum in `openapi.yaml` did not.

**Fix.** The enum has it.

**Cost.** None.

**Test.** `DescriptionTest#aLockMayBeLeftOut`.
