# An extra role took away the right to read units

**Found by.** An independent test of the clients, on real processes.

**Showed.** `viewer, operator@h` got 403 for `GET /v1/unit`, which `viewer` may read.

**Cause.** The read travels as a recovery order, and all of those were refused to a token with a zone.

**Fix.** That one read passes for a viewer everywhere. This costs nothing.

**Test.** `AccessTest.aViewerEverywhereReadsUnitsWhateverOtherRolesItHas`.
