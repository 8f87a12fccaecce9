# A vote that came late put off the poll for a lost acknowledgement

**Found by.** The check `shown-in-time`, in soak seed 287. It was first taken for an effect of bursts of loss, which the check then [left out](../../open-bugs/applied-shown-late.md).

**Showed.** A part showed `pending` for 6.0 s after its damper had acted.

**Cause.** Bursts had little to do with it. The damper's acknowledgement was lost, and was to be polled for 3.4 s after the commit. But 2.6 s after the commit a copy of its vote arrived, which had been held up for about 4 s.
The gateway took that to show a device that still lacked its commit. It sent the commit again, and began the 3.4 s afresh.

**Fix.** If a device seems locked more than half a second after the first copy of its commit, it is told again as before, but polled by the time of that first copy.
Crowds and channels on which frames can collide keep the later time, since they have no room for early polls.

**Tried.** At first only a channel that had been seen to lose frames to collisions was left alone. Then seed 6 of `WideRulesTest.locksEndInADeepCellWhereMostPairsAreHidden` had a lock of 33.7 s.
That was one of 80 such seeds, against none of 80 before, which does not show that the early polls caused it. [Such cells](../../open-bugs/collisions-collapse-a-cell.md) have missed the bound in other runs too.

**Cost.** A device that really had missed its commit for that long may be polled once before its acknowledgement would have come by itself. That was not measured.

**The check** judges radios with bursts again. The first 400 seeds pass it. So do rough seeds 9200197 and 9200274, which had failed it without bursts; they were not traced.

**Test.** `HeldUpVoteTest`, which fails without the fix. `SoakTest` has seed 287.
