# A plain put commits on a blank device with no lock

**How it shows.** A put without `if able` waits for a wiped valve, and a later one is left out. As the valve asks to join, the plain put commits, and the snapshot has it. The valve ends at the right value, but `locked-at-decision` fails.

**Found by.** Seed 56 of `rouse soak --owed`. The test passes on 0.5.0.

**Cause.** A request to join stood for a vote on any lasting command to a device that was owed something.

**Fix.** It stands for one only in the catch-up itself and for `safety` commands. The rest wait for the join, and a real vote.

**Test.** `OwedFindsTest#anOrdinaryCommandToABlankDeviceHasItsVote`.
