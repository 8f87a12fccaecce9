# A commit took an expired event

**Showed.** A badge of 2 s opened a latch after 2.5 s.

**Cause.** The badge's shard had promised it, and its word of the expiry did not reach the home. The home's own events, too, expired only at the next tick.

**Fix.** Each branch tells its home how long its first event has left. The home counts that from when its request left, so no two clocks need agree, and checks it at the decision.

**Cost.** An event in another building is given up one trip early. A shard on 0.2.0 tells no time.

**Tests.** `LateDecisionTest`.
