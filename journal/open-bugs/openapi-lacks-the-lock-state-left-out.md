# The API's description lacked the lock state `left-out`

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A strict generated client could not read `/v1/locks` while a command was left out.

**Cause,** by reading. `Inspector.row` gained the state, and the enum in `openapi.yaml` did not.

**Test.** `DescriptionTest#aLockMayBeLeftOut`, expected to fail.
