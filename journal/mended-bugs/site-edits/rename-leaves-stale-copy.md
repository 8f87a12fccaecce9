# A rule in another building never fired again after a rename

**Showed.** Its copy of the bag kept the tuples of the name's former device.

**Cause.** Only a renamed bag was fed whole, not a name that passed to a new one.

**Fix.** Any followed name whose bag is another after the edit is fed whole.

**Cost.** None.

**Tests.** `EditUnderWorkTest`.
