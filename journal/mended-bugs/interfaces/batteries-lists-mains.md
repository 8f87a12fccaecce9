# `rouse batteries` listed devices on the mains

**Found by.** A trial on a real building's model, where they were 331 of 579 rows, each with an allowance of "6000.0 µA".

**Cause.** A plan has no word for the mains, only an allowance that no radio can exceed, and the list took every device.

**Fix.** The shard leaves out wired equipment and devices with that allowance, so the API, the command and the console agree. A new field of the plan was not needed, and would have been missing until the next `apply`.

**Test.** `OversightTest.theListOfBatteriesLeavesOutDevicesOnTheMains`.
