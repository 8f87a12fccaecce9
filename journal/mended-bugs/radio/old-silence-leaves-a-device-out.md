# A gateway's old silence left a healthy device out

**Found** by `true-absence`, in seeds 412002546 and 412003428 of `soak --plant`. A device that had been well for over 20 s showed `silent`
30 ms into an attempt, was left out, and got its command 5 to 7 s later.

**Cause.** Its gateway had found it silent, and then lost the cell to its backup, which heard the device return. With the cell back, the first
gateway counted on from its 111 unanswered tries, and reported silence at the next. Before `if able`, that cost only a retry.

**Fix.** A gateway forgets its unanswered tries when it is given a new epoch. A dead device is then sought afresh, as by any new gateway.

**Test.** `IfAbleTest.aDeviceThatReturnedUnderTheBackupGatewayIsNotLeftOutByTheFirst`.
