# Events that no rule takes crowd out one that safety needs

**Found by.** Reading `Sampler.numberEvent`, and then shown in simulation.

**Shows.** Three event points of a panel each get 64 events that wait for an hour. An event of a fourth point, which a `safety` rule takes, is then dropped, and the rule does not fire.

**Cause.** All of a device's events share 3,200 bytes of its pool with its slots and holds, and firmware is not told which points `safety` needs.

**Weighed, not built.** The first waiting event of each point could fill the pool further, as a reading does. That takes up to 32 tuples from the room which a shard counts on for `safety` parts, so the shard's sum would have to change with it, by firmware revision. No fix was tried.

**Still open.** `NeighbouringPointsTest` has the expected failure.
