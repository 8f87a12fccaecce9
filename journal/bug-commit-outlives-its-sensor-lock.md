# A commit came after its sensor had been let go

**Open.**

**Showed.** The fault search stopped a home's log just after it had proposed a commit. The other building unlocked the sensor at 3.5 s, which then published a reading that did not fit. The entry was still on a disk, and committed at 5.4 s. `locked-at-decision` and `valid-at-decision` failed. No tuple or actuator was wrong, and the vote was fresh when the commit was proposed.

**Cause.** It came with [the fix for a blinded sensor](bug-reader-in-doubt-blinds-a-sensor.md), which lets a sensor go once no commit can be proposed on its vote. One that was proposed can still be committed later.

**Why it is open.** The sensor's shard cannot tell a home that has died from one whose log will yet commit. Nor can the home's next leader void a late entry, since it cannot tell that nobody was told of it. So either the sensor stays locked, and its building's rules stay blind, for as long as the home is away, or such a commit can follow the unlock. Nothing else was tried.

**Test.** `LateDecisionTest`, as an expected failure.
