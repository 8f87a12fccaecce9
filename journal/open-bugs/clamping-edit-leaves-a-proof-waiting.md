# An edit that clamps a fan leaves its proof waiting

**Found** by reading.

**Shows.** A wired fan is put to 80, and a damper waits for its proof. An edit narrows the fan's range, and it slows to 10. A reading that fits then opens the damper.

**Cause,** by reading. `WatchedOutputs` sees only what commits do to an output above a proof. By reading, the end of another transaction's timed hold passes it too.

**Test.** `WiredRangeTest#anEditThatClampsTheFanOvertakesAProof`, expected to fail.
