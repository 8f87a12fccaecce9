# A fan that was stopped during a silence was started again

**Found by.** An independent test of the connectors, on real processes with mock equipment.

**Showed.** A fan accepted 60, its network failed before the read-back, and somebody stopped it at its panel. When the network returned it was written 60 again, with no alarm.

**Cause.** Two guesses that silence means a restart. Any change at an open part's points during a silence was taken back. And an accepted write became owed again, so a return to the value before it was written over.

**Fix.** Both guesses are gone. Only a `signal` point shows a restart, as the manual says. After a silence or a blind time, an accepted write counts as what the gateway last left in the register, on disk too, and any other reading is an override. A BACnet slot is still written again, since that undoes nobody's command.

One case cannot be told apart. A write gets no answer, or its gateway dies before it has stored the answer, and the register later shows the old value. Either the write was lost, or it landed and somebody put the old value back. The write is made, since otherwise every lost request would need an operator.

**Cost.** A drive with no `signal` that loses power under an open part now waits for `rouse hand-back`, as it does at any other time.

**Test.** `OverrideTest.aStopDuringTheSilenceAfterAnAcceptedWriteIsNotUndone` and `aStopDuringTheSilenceAfterAVoteIsNotUndoneByItsCommit`. Three older tests demanded the guess, with histories that equal these request for request. Two in `CommittedWritesTest` now give the drive a `signal`, and `WiredFanTest.aCommitIsPendingUntilTheValueIsReadBackFromADriveThatRestarted` demands the override and then hands the drive back.
