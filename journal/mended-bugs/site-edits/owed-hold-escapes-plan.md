# A hold that waited after then was stranded

**Showed.** Its only `release` was removed, and neither `plan` nor `apply` noticed.

**Cause.** They asked only for the holds in force.

**Fix.** They ask for the owed ones too.

**Cost.** None.

**Tests.** `EditUnderWorkTest`.
