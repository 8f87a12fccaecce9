# A branch in doubt blinded a sensor

**How it showed.** A branch had read a smoke sensor and promised, and then its home lost its majority. The sensor stayed locked and held its readings back, so its own building's smoke rule never fired.

**Cause.** A prepared branch kept all its claims until it heard the outcome.

**Fix.** A stopped branch renews no vote, and no commit is proposed on a sensor's vote that is over 2 s old. So after 3 s the commit has been proposed or never will be, and a sensor that was only read
is told the same either way. `Sweeps` then lets it go. Tuples and actuators stay held.

**Cost.** None was found.

**Test.** `LateMessagesTest.aSensorThatAPreparedBranchOnlyReadIsLetGoOnceItsVoteIsTooOldThoughItsHomeStaysAway`.
