# A commit that left a `safety` put's value in place let an older request undo it

**Found by** `soak` seed 87004248, through `safety-stands`.

**Showed.** A `safety` rule put 3. A lesser rule put 7 and then 3 in one commit. A request from before the `safety` put then held the output at 4. No fault is needed.

**Cause.** A shard forgets a `safety` put once a lesser one gives the output another value. It went by each line, and not by the commit's last.

**Fix.** From cluster version 5, only a commit's last put to a point counts. It adds a scan of the commit's later lines for each lesser put to a device with a standing `safety` command. That was not measured.

**Test.** `OlderThanSafetyTest#aSafetyPutStandsUntilALesserCommitsLastWordDiffers` failed before, within a building and across two. It was not tried on real processes.
