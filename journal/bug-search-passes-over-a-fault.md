# A search passes over a tuple with which a line cannot be worked out (open)

**Found by.** A tester of the core, by reading.

**How it shows.** A bag holds 0 and then 5. `get a/store (?n); put a/count (10 / ?n)` commits with 5, where the docs say that dividing by zero aborts. With the `put` in another building it does abort.

**Cause.** `Matcher` notes the fault, goes on to the next choice, and reports the fault only if none will do. A fault in a later step ends the transaction at once. What commits is worked out rightly, but for a newer tuple.

**Why it is left.** Nothing was tried. Aborting at the first fault is one line, but a rule that works today would then be stuck behind one bad tuple, and a `when` with it would be unworkable.
Going on across buildings needs `Rechecks` to treat a fault as a failed choice, and there was no time to test that.

**Tests.** `LanguageTest.dividingByTheOldestTuplesZeroAbortsInAnotherBuilding` passes, and `andInItsOwn` is expected to fail.
