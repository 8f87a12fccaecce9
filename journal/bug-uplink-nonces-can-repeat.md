# An incarnation that is given twice can repeat uplink nonces (open)

**Showed.** After a log is lost, a wiped device may be given an incarnation that it has had. Firmware from before 0.3.0 then repeats its nonces from
the first frame. Newer firmware does so only if the two lives' counts overlap.

**Cause.** A nonce is the incarnation and a count, and neither a wiped device nor an empty log remembers them.

**Tried.** [A random first count](bug-fresh-cluster-repeats-nonces.md), which has 27 bits. A key for each join would end it, and is a new radio protocol.

**Test.** `JoinTest`, as an expected failure: it gives one incarnation until two counts meet.
