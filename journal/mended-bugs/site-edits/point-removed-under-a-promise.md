# A point was removed under a prepared branch

**Showed.** The commit then put a tuple of no point in the bag, and each join of that device killed the leader.

**Cause.** A change of points vacated nothing.

**Fix.** It does now, as does the removal of a store bag. For state that is already so, a snapshot passes over tuples and holds of no point, and a join removes them (`JoinSnapshots.conform`).

**Cost.** As for a rename.

**Tests.** `EditUnderWorkTest`, `OlderStateTest`.
