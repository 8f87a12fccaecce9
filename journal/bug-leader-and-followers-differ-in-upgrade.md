# A leader and its followers differed during an upgrade

**Showed.** By reading. It was never released.

**Cause.** A leader applies each fact as it proposes it, and did so by the newest cluster version. Its followers went by the entry's. While the cluster was still at version 2, a fact whose effect had changed left them in different states.

**Fix.** `Proposals` fixes an entry's version before its first fact, and the leader applies by that. The version rises only between entries.

**Cost.** A leader takes up a new version up to one entry late.

**Test.** `RisingVersionTest` raises the version at many moments around a join, whose effect differs, and compares the leader with its successor.

**What version 2 keeps.** Entries of version 2 must have the effect that they have in 0.2.0, and so its bugs in applying them last until every coordinator is upgraded. The seeded simulation, held at version 2 by a temporary patch, showed two. A wiped device's part shows as applied too early. And a snapshot forgets a gap in a sensor's readings that has yet to be fed to another building, so replicas can differ in that one flag.
