# Old firmware would have moved an output to the older value

**Showed.** By reading. It was never released.

**Cause.** When a reading changes during a round, the commit brings the newer value to an actuator that has already voted. A leader, gateway or firmware of 0.2.0 passes over that value. The log would have had one value and the output another.

**Fix.** A commit brings a newer value only at cluster version 3, if the device's gateway and its backup have said that they know that version, and if its nameplate has revision 1. Otherwise the newer value is put to the vote.

**Cost.** Such a round takes another vote until all of these are upgraded. So does one in a cell whose backup the leader has never heard.

**Test.** `NewerValueTest.withOldFirmwareOrAnOldGatewayTheNewerValueIsPutToTheVote`.
