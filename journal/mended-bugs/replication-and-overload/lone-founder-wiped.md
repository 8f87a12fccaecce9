# A grown cluster was founded anew, empty

**Showed.** Founders with empty disks elected each other although other members had the log.

**Cause.** An empty log always stood as a founder, and founding votes were given after hearing of a newer log.

**Fix.** `GroupOutlook`: founding takes word from one more than half of the listed coordinators, none with a cluster. The directory records that a shard has had a leader, and such a shard is only joined.

**Cost.** A founding listens for 0.4 s first, and needs all of three or four of five.

**Tests.** `CatalogEpochsTest`.
