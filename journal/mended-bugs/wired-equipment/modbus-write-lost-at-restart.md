# A restart lost a committed write

**Showed.** After a gateway's restart a committed write was never made, and its part showed `applied`.

**Cause.** The outputs were saved only after the read-back, so nothing marked a point as in doubt.

**Fix.** The owed writes are on disk before each is sent, and a start adds what the flash is ahead by.

**Cost.** One more sync before each write. While something is owed the file has format 2, which 0.2.0 refuses.

**Test.** `CommittedWritesTest.aGatewayThatDiesBetweenTwoCommitsStillMakesTheLast`.
