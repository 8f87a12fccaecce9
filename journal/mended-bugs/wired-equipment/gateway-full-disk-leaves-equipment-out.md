# Equipment whose files could not be made stayed out of service

**Found by.** A tester of an operator's work, on real processes.

**Showed.** The gateway's disk was full during an edit. Long after it had room, the drive took no command.

**Cause.** Files were opened only when a roster came.

**Fix.** The gateway tries the disk every 5 s, and asks for a new roster once it works.

**Cost.** None. Until then the alarm may be `mismatch`, and only the gateway's log names the disk.

**Test.** `WiredFanTest.equipmentWhoseFilesCouldNotBeOpenedServesOnceTheyCan`.
