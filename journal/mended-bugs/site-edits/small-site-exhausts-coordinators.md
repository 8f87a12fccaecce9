# A site of 1 MB ran a majority out of heap

**Showed.** A template of long strings over 5,000 devices passed `check`, and its `apply` killed one leader after another.

**Cause.** Expansion was counted in lines, not bytes.

**Fix.** `SiteWeight` counts both as the site is read, in rules and in `holds`. `check` refuses over 256 MiB. The catalog's leader also refuses, before it parses anything and again as it expands, what its own heap could not hold. A site that has been in force is exempt, so a restore or a rollback still opens.

**Cost.** The estimate errs on the safe side, so a very large site may need more heap than it uses.

**Test.** `SiteLoaderTest.aShortSiteThatStandsForTooManyBytesIsAMistake` and `aCoordinatorRefusesWhatItsHeapCouldNotHold`.

**A second look.** A site was weighed only after the API had read it. On a heap of 512 MiB, a body of 2.4 million empty files ended the node with `OutOfMemoryError`,
and so did one with a comment of 58 MB. A site's body may now take 1/32 of the heap, up to 60 MiB as before, and any body about 200,000 names and values (`AccessTest`).
`test_stopping` had used this very bug to fill a heap. It now stores the site under a large heap, and reads it back under a small one.
