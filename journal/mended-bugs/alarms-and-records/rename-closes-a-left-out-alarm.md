# A rename closed the alarm `left-out`

**Found by** a trial of 0.5.0 on real processes.

**Showed.** The alarm closed and another opened, without its shelving.

**Cause.** The list of kinds that follow a new name lacked it, and 19 others.

**Fix.** From cluster version 7 they follow their device or rule. An `interlock` alarm does not, since no edit says which interlock has taken over from which.

**Cost.** None.

**Tests.** `OwedThroughEditsTest#theAlarmOfALeftOutCommandFollowsARename`.
