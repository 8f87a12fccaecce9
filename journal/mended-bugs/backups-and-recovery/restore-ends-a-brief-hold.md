# A restore ended a hold of a minute or less, with no finding

**Found by** an independent test of [the fix for a resume](resume-ends-a-brief-hold.md), on real processes.

**Showed.** A fan was held off for 60 s at `safety`. A restore said "Findings: 0", and a `resume` without `--yes` started the fan. A hold of 61 s was a finding.

**Cause.** The comparison looks for brief holds in the store, which the restore had replaced. A restore notes the holds that it drops, but left out the brief ones.

**Fix.** From cluster version 5 it notes every dropped hold that has time left.

**Cost.** The finding lasts until the `resume`, as that of a long hold does. So such a `resume` needs `--yes` even once the hold is over. No format changes.

**Tests.** `RestoredDevicesTest#aBriefHoldThatARestoreDropsIsAFinding`, which failed before, and the case of this name.
