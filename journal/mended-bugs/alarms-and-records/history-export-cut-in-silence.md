# The history's export stopped at its limit without a word

**Found by.** A tester of the operator's tools, on real processes.

**Showed.** `rouse history --csv` gave the newest 50 of 120 decisions, and exited with 0.

**Cause.** The limit for a terminal held for an export too, and nothing said when it was reached.

**Fix.** An export's limit is 200,000 rows unless one is given. A listing that the limit may have cut says so, and an export then exits with 1.

**Cost.** A script that cuts an export on purpose now sees 1.

**Test.** `DailyWorkTest.anExportIsWholeOrSaysThatItWasCutShort`.
