# Random histories with jams lost a match, and recorded some that never were

**Showed.** Of 1,000 histories of three sensors that were jammed now and then, one lost a match in silence, and ten had a `missed` record for a match that never was. `rouse verify` could not see most of them.

**Cause.** A rule acted on its bags in the order of arrival, and other code undid its conclusions when late readings came. A record was written before the other lines had been heard. The checks
excused any run with faults.

**Fix.** A match is now derived from one timeline of its lines' steps, and a record waits until it is sure or says that it is not. [The checks](../../decisions/testing/match-oracle.md) judge every run by the room.

**Tests.** `RoomsTest`, with more seeds by `rouse soak --rooms`. `RoomTruthTest` tries the checks.
