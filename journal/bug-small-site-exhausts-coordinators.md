# A site of 1 MB ran a majority out of heap

**Showed.** A template of long strings over 5,000 devices passed `check`, and its `apply` killed one leader after another.

**Cause.** Expansion was counted in lines, not bytes.

**Fix.** `SiteWeight` counts both as the site is read, in rules and in `holds`. `check` refuses over 256 MiB. The catalog's leader also refuses, before it parses anything and again as it expands, what its own heap could not hold. A site that has been in force is exempt, so a restore or a rollback still opens.

**Cost.** The estimate errs on the safe side, so a very large site may need more heap than it uses.

**Test.** `SiteLoaderTest.aShortSiteThatStandsForTooManyBytesIsAMistake` and `aCoordinatorRefusesWhatItsHeapCouldNotHold`.
