# `why` calls a read of another building's held output met

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A rule reads a far fan whose base value fits, and whose hold does not. It cannot fire, but `why` says that it matches.

**Cause,** by reading. The copy of the far bag has the base value, and no holds.

**Test.** `HeldReadTest#whyDoesNotCallAReadOfAnotherBuildingsHeldOutputMet`, expected to fail.
