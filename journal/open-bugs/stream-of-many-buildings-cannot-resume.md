# The stream of many buildings cannot resume

**Found** in a trial of 0.5.0 on real processes.

**Shows.** With 1,200 buildings whose names have 28 characters, an event's id has 37 KB. The server answers it with 431.

**Cause,** by reading. `OutcomeStream.event` lists every building in each id, and `ApiServer.HEADER_BYTES` is 32 KiB.

**Test.** `ReadersTest#aStreamOfTwelveHundredBuildingsResumesFromItsOwnId`, expected to fail.
