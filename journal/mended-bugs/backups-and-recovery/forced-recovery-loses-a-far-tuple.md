# A forced recovery loses a tuple from another site

**A limit.**

**Found by.** An independent test of forced recoveries, by reading. Another showed it on real processes.

**Shows.** One of three coordinators is down while a tuple arrives from another site. The other two are then lost for good, and recovery is forced. The tuple is gone, and its sender still says `applied`.

**Why it is a limit.** The arrival is a commit of the receiving building, which only the lost coordinators held. [The guide](../../../docs/guide/backups.md#forcing-recovery) gives those up, and says that the other building's part stays, and shows in its history. In the run, `rouse history BAG` listed the put.

**Why it is not sent again.** In one run the tuple lay in its bag when the disks were lost. In another a rule had taken it, and given a `momentary` dose. The survivor and the sender hold the same in both, and sending it again is right only in the first.
So the building is paused, and a person decides. Nothing lists the tuples that may be lost.
