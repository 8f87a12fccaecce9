# A new cluster with old secrets repeated nonces

**Showed.** Both ends sealed new frames with used nonces, and devices that had kept their flash went unheard with no alarm. A restore on a slow clock gave a wiped device an incarnation that it had had.

**Cause.** Cell epochs and incarnations began at 1, and counts at 0.

**Fix.** A cell's first epoch is the date, so old devices hear the new cluster, show that they are ahead, and are halted until a new epoch. An incarnation has 20 bits, too few to be unique without a log, so a device starts its count at a random place.

**Cost.** For uplinks this is a matter of chance and no proof: two lives with one incarnation overlap with a chance of their frames together in 2^27. Ruling it out needs the join's nonce in each frame's, which is a new radio protocol. An incarnation has from 2^27 frames where it had 2^28.

**Tests.** `LostLogTest`, `JoinTest`.
