# A rename made a dead device healthy

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** A dead lead fan was `silent`, and a rule ran the lag fan. After a rename it showed `ok` for 38 s with no alarm, and a rule stopped the lag fan. An unchanged rule on `(_, "silent")` fired again.
When two units swapped names, the live one showed `silent`.

**Cause.** A rename dropped the device's tuple of the bag `health`, and the leader knew its silence only by the old name. What was left was the last sample, which said `ok`.

**Fix.** The fact that installs the site also moves the tuple, so no rule sees the bag without it. The leader's note of who is silent, and of when each was heard, moves too.

**Cost.** A new logged flag, from cluster version 3. Entries without it replay as before, since moving the tuple also moves the cursors of other buildings' feeds.

**Test.** `RenamedHealthTest`.
