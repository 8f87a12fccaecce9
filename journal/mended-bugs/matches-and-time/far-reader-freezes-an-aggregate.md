# Rules went on committing with an aggregate that a far reader had frozen

**Found by** a trial of aggregates and loops on real processes.

**Showed.** Another building's coordinator died as it committed a read of a ward's warmest room. The ward warmed to 35, and its own loop kept the heater on by a value of 20.

**Cause.** The prepared read kept the aggregate's change out, and other reads shared its lock. A lag stopped only a reader that also named one of the sensors.

**Fix.** `AggregateLags` knows when each bag was last right. A branch waits if that is longer ago than the branch has left, both as it binds and with its votes. A new leader does not know that time, so its readers wait for the first change. A loop locks no aggregate, so it is given the newest value instead. The first fix forgot loops, and the trial's script showed that.

Not chosen: waiting for every reading from before the attempt. A restless aggregate would then change under each firing that waited for it.

**Cost.** While the far reader is in doubt, the aggregate's rules abort.

**Test.** `LaggingAggregateTest.nothingCommitsOnAValueThatAFarReaderKeepsFromChanging` and `aLoopGoesByTheReadingsMeanwhile`.
