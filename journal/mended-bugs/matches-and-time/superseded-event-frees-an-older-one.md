# A superseded event let a rule take another from before a `safety` put

**Found by** `soak` seed 87003539, through `safety-stands`.

**Showed.** A rule takes one event and reads a second in the same bag. Three events were superseded, and a fourth waited for a partner. After a further `safety` put came a fifth. The rule took the fourth, and undid that put.

**Cause.** The rule's trigger hid superseded events from every line, so its match took the fifth event and had that date. The firing hid them only from `get`. It read a superseded one, and so could take the fourth under the fifth's date.

**Fix.** A firing's `rd` passes over the events that were superseded for its rule, in `do` as well. A `none` still sees them, since they are still at the device. Stored tuples are read as before.

**Test.** `OlderThanSafetyTest#aSupersededEventMeetsNoLineForAnotherFromBeforeASafetyPut` failed before, within a building and across two. It was not tried on real processes.
