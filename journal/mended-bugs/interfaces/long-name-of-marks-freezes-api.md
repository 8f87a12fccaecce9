# One long name held a node's API for 90 s

**Showed.** A name of 260,000 combining marks held an API thread, and with it other clients' `safety` requests.

**Cause.** Normalising sorts a run of marks in quadratic time, and several callers do so before they check a length.

**Fix.** `Spelling` normalises a run in pieces of 256 marks, for every caller. No valid name has so many.

**Cost.** A string in a site's files with more than 256 marks in a row may be ordered otherwise than before.

**Test.** `NamesTest.aLongRunOfMarksIsNormalisedInLinearTime`.
