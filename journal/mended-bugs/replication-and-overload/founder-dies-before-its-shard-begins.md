# A new building waited for a founder that died as it was placed

**Found by.** The review of the fix for [shard-never-founded](shard-never-founded.md).

**Showed.** Of three coordinators, one dies after the catalog has placed a new building and before its shard has elected anybody, or up to 1.5 s before a cluster's first `apply`. The building has no
leader, and the `apply` no answer. Nothing is lost.

**Cause.** Founders were chosen once, and empty logs elect only with three of three, or four of five.

**Fix.** When only a bare majority of a shard's founders is up, and all of those have empty logs, the catalog makes them its only founders. A first commit is on the disks of a recovery quorum, which shares two members
with any majority, so there has been none even if one disk was emptied. The members keep their terms and votes, so the founders of both choices cannot each begin a past. That covers the first site too.

## A death just after the first entry

That left at most 2 ms on the virtual clock, between the first entry and the members' rejoining. The survivors then had logs and had not rejoined, as after a power failure, and waited likewise.

**Tried.** Counting founders as rejoined from their vote on was rejected: a first commit could then be on two disks of three, and the argument above would fail.

**Fix.** They count as rejoined only once that argument is no longer needed.

1. A founding leader that had the vote of every voter names their boots in its messages, and each member that finds its own passes them on. At that election every log was empty and no term was higher,
   so no earlier life of those members has a promise that still matters. A member that restarts has another boot, and must rejoin as ever.
2. The catalog notes a shard of three as founded when one founder is down and another has an entry. It never chooses new founders after that.
3. A member that is named, and whose directory has that note with the same founders, counts as rejoined.

Five founders elect with four votes, which leaves room for a fifth's earlier life, so they gain nothing. They outlast one death anyway. Nothing new is stored, and a node of 0.2.0 ignores the boots. The Spin model does not have this step.

**Cost.** Such a building begins once the death has been noticed, after about 2 s. If the only copy of the first entry is then lost too, the empty shard has to be forced.

**Tests.** `FirstStartTest` kills each member at every moment of a founding, and demands a commit. Two planted bugs take out the conditions of 1 and 3.
