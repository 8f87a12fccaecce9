# A sample that was kept through a power cut undid a safety put

**Found** by an independent test of [an earlier fix](../matches-and-time/wiped-sensor-renews-a-match.md), in 7 of 300 drawn simulations, and then on real processes.

**Showed.** A hob was pressed while it was out of reach, and a `safety` put then shut the gas. The hob and all coordinators lost their power. When they were back, the old press opened the gas. A reading did the same.

**Cause.** An outage moves the dates of `safety` commands back by its length, since most samples are dated back from the present. A device that has restarted can only date its samples on from the one before.
That date leaves the outage out, so the sample seemed newer than the command.

**Fix.** Such a sample may be dated late by the outage's length, and its match counts from the earliest time. Moving the date itself was passed over, since it would then precede the samples before it.

**Cost.** A sample that was held up on its way for an unmeasured time also counts from its earliest time, so it can be superseded, with a record, though it was newer. No format changes.

**Tests.** `OlderThanSafetyTest#aSampleThatIsKeptThroughARestartAndAnOutageMakesNoNewerMatch`, and `checks/bugs/run kept-sample-undoes-a-safety-put`.
