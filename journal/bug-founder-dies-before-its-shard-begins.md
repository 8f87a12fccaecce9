# A new building waited for a founder that died as it was placed (a moment is left)

**Found by.** The review of the fix for [shard-never-founded](bug-shard-never-founded.md).

**Showed.** Of three coordinators, one dies after the catalog has placed a new building and before its shard has elected anybody, or up to 1.5 s before a cluster's first `apply`. The building has no
leader, and the `apply` no answer. Nothing is lost.

**Cause.** Founders were chosen once, and empty logs elect only with three of three, or four of five.

**Fix.** When only a bare majority of a shard's founders is up, and all of those have empty logs, the catalog makes them its only founders. A first commit is on the disks of a recovery quorum, which shares two members
with any majority, so there has been none even if one disk was emptied. The members keep their terms and votes, so the founders of both choices cannot each begin a past. That covers the first site too.

**Cost.** Such a building begins once the death has been noticed, after about 2 s.

**What is left.** A death between the first entry and the members' rejoining: at most 2 ms on the virtual clock, with syncs of 0.5 ms. The survivors then have logs and have not rejoined, as after a power failure, and wait likewise.
Counting founders as rejoined from their vote on would end that. It was rejected: a first commit could then be on two disks of three, and the argument above would fail.

**Tests.** `FirstStartTest`. It kills each member at every moment of a founding, and has what is left as an expected failure.
