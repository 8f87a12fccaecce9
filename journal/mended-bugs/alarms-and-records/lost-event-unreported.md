# A power cut took the news of a lost event

**Showed.** A call found the backlog full, the device lost power, and no overflow alarm was raised.

**Cause.** The overflow waited in RAM for room.

**Fix.** The backlog keeps its last six bytes for an overflow, which goes to flash at once.

**Cost.** Six of the backlog's 1,280 bytes.

**Tests.** `SamplesTest.theNewsOfAnEventThatFoundTheBacklogFullOutlivesAPowerCut`.
