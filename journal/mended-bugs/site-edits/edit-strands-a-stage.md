# A stage that an edit made impossible was tried for ever

**Showed.** Its token never came back.

**Cause.** Only a stage whose point was gone was given up, not one whose value or hold the point no longer takes.

**Fix.** Those are `superseded` too, and the later stages go on.

**Cost.** None.

**Tests.** `EditUnderWorkTest`.
