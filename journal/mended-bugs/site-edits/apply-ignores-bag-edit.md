# `apply` passed over an edit of `holds` in silence

**Found by.** A trial of daily use.

**Showed.** A holiday was added to a bag's `holds`. `apply` said only that the version was in force, and the bag lacked it. The same was so of a point's `initial`.

**Cause.** Only `plan` compared the two sites.

**Fix.** The catalog compares the plans, and its answer warns of each such edit, to a rollback and an API client too. [Why the bag is not changed](../../decisions/site-edits/edits-that-do-harm.md).

**Tests.** `HarmfulEditTest.anEditOfWhatABagOrAPointStartsWithIsToldToChangeNothing`.
