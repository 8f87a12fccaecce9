# A stream that broke early gave old outcomes as new

**Found by.** A tester of the clients and connectors, by reading, and another on real processes.

**Showed.** A first stream broke after one building's `position` and before another's. `rouse watch` and the bridge then gave that building's past outcomes, up to 4,096.

**Cause.** An id named only the buildings that had answered, and any other passed for one that was added later.

**Fix.** An id also names those that are awaited, in a form that earlier releases take for an unknown building. The next stream follows each from where it then is, and says `missed` unless it has decided nothing yet.

**Not taken.** Putting the time in the id, and passing over what was decided before, would rest on two nodes' dates.

**Cost.** That `missed` has the count 1, and may stand for none. A coordinator of an earlier release still replays.

**Test.** `ReadersTest.aReaderThatResumesBeforeABuildingHasSaidWhereItIsGetsNoOldOutcomeAndIsToldOfTheGap`.
