# A device that had lost its commands got a released hold back

**Showed.** A `release … if able` left out a dead device. When that came back wiped or replaced, its snapshot had the hold, and the release
followed. Out of service, it kept the hold until it was put back. A BACnet controller that had lost power was written the hold's slot and then
NULL, and a Modbus pump that had restarted was written 80 and then 0.

**Cause.** A left-out command changes the log's holds only when it is delivered, which needs the device's vote. The snapshot, and a gateway's
rewrite, come before that vote.

**Fix.** `ReleasedHolds`. A join after a loss of memory takes the owed releases into the snapshot, and the owed puts too, since a release alone
would uncover a base value that has been replaced. For wired equipment the lease withholds the point, as it does for an interlock, until the
release is delivered. Neither happens if the output would be left at a value that meets a line of an interlock: a snapshot passes no judge,
and a valve whose release is kept back needs its hold.

**Open.** A radio device that is also owed a `hold` gets the snapshot as before. That hold has no number until it is delivered, and leaving out
only the old one would uncover the base value, such as an open damper between two holds that shut it.

Passed over: delivering before the join, with the request to join for a vote, as `JoinOrder` allows. It would close the open case. But the join
would then wait on a delivery that an interlock, an operator's mark or a fault in the log can put off for good.

**Tests.** `IfAbleTest.aWipedDevice…` and `WiredInterlockTest.aPumpThatRestartsIsNotWrittenAHoldThatWasReleasedMeanwhile`. None of 300 seeds of
`soak --plant` wiped a device that was owed the release of a hold.
