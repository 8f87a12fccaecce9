# A stream that broke before its first `position` hid its gap

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** `rouse watch` got its 200, and lost its connection before any event. Six outcomes later it was back, with none of them and no `missed`.

**Cause.** It had no id, so the server took it for a new reader. Separately, `?building=` dropped the part of an id which says that this building is awaited.

**Tried.** Sending an id before any building has answered. Readers take the first id to mean that the stream has begun, as the independent check does, and a coordinator of 0.2.0 would answer such an id with old outcomes.
No id can help a reader whose connection breaks just after the 200 in any case.

**Fix.** The Java client knows that it had a stream and no id, and reports `missed` at each `position` of the next. The API's page tells other readers to do so. `?building=` keeps that part of the id.

**Cost.** That `missed` comes even if nothing was decided meanwhile.

**Test.** `ClientFailoverTest.aStreamThatBrokeBeforeItHadAnyIdTellsOfAGap` and `ReadersTest.aReaderThatResumesForAnAwaitedBuildingAloneIsToldOfTheGap`.
