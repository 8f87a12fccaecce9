# Calls that are made as a building resumes are lost

**How it shows.** Four beds called in turn, with events that never expire, while their building was resumed. Of 32 calls 8 were lost, the last 2.4 s after `resume` had returned. The alarm `overflow` is raised, but cannot say which calls they were. Those from earlier in the pause are kept, and so are those after the join.

**Found by.** A trial of pauses on real processes. 0.5.0 dropped all the calls of a pause, but in its one run it served those made after `resume` had returned.

**Cause.** Only a paused shard puts an unlogged event into its bag (`UnloggedBags.keep`). After the resume, `RecoveryHandler` and `LateComparisons` drop the samples of a device that must join, and the device forgets its events when it is told to.

**Next.** Keep the old incarnation's lasting events as in the pause, until the device is told to join. That would narrow the gap. An event that is still on its way then would be lost all the same, so closing it needs firmware that keeps such events through a join.

**Test.** `KeptPressesTest#aPressBetweenTheResumeAndItsButtonsJoinIsServed`.
