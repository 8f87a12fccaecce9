# Many dead dampers delay a rule that says `if able`

**Found** in a trial of 0.5.0 on real processes.

**Shows.** 30 of 60 dampers, three hops out, lose power just before a fire. The smoke rule stopped its healthy air handler after 24 and 30 s, against 5 s with one dead damper.

**Cause,** by reading. Attempt after attempt runs to its deadline, and aborts at another dead damper. The calls to the dead seem to share the channel. This is from the simulation's record, and the code has not been read for it.

**Test.** `ManyDeadDampersTest`, expected to fail.
