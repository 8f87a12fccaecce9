# A waiting hold outlived a left-out `safety` put

**Found** by `safety-stands`, in seed 412004361 of `soak --plant`.

**Cause.** A `safety` put ends lower holds by releases in its own part. One that is left out has no part until it is delivered. It ended the
holds that were left out too, but not those that still waited after `then`. Its delivery usually ended them. If a reset replaced the put
first, the old hold took the output when the device returned.

**Fix.** `shard.state.LeftOut` supersedes such holds at the commit, as releases would, so their later stages wait for a person.

**Test.** `IfAbleTest.aSafetyPutThatIsLeftOutEndsALowerHoldThatWaitsAfterThen`. Without the fix the damper ends at the hold's 9, and not at 5.
