# An acknowledged `left-out` hid a smoke command

**Found by** a trial of 0.5.0 on real processes.

**Showed.** Once a dead damper's alarm for a `comfort` command had been acknowledged, a smoke rule that went ahead without it called nobody.

**Cause.** A device had one such alarm, and a further command changed only its text.

**Fix.** A higher priority, or another `safety` command, gives it a new detail in the entry of that commit. So it is a new alarm, which is neither acknowledged nor shelved. Its text tells of the gravest command. A detail worked out afresh at each look was rejected: it would call people again as the commands were delivered.

**Cost.** Each different `safety` command to a dead device calls people.

**Tests.** `OwedThroughEditsTest#aGraverLeftOutCommandCallsPeopleAgain`.
