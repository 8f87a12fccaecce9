# Runs, hunts and reviews

`journal/index` writes this page.

- [An hour at the peak, on real processes](an-hour-at-the-peak.md)
- [Which of the checks' excuses the promises allow](audit-of-excuses.md)
- [The nine scripts of bad days](bad-days-scripts.md)
- [A blackout, sick gateways and overload, on 0.5.0](blackout-and-overload.md)
- [Trying to break proofs, `if able`, out of service, early events and labels](breaking-failing-plant.md)
- [Trying to break held stages](breaking-held-stages.md)
- [Trying to break the fixes for bad days](breaking-the-bad-day-fixes.md)
- [Trying to break the intake and the node's threads](breaking-the-intake.md)
- [An attempt to break the latch, and a second look at three limits](breaking-the-latch.md)
- [Breaking the shard's new records](breaking-the-shards-records.md)
- [A second reading of the tests that changed before 0.5.0](changed-tests-before-0.5.0.md)
- [A review of the tests that changed with held stages and failing plant](changed-tests-of-stages-and-plant.md)
- [A second review of changed tests](changed-tests-reviewed-again.md)
- [Are the tests that 0.5.0 changed as strict as before?](changed-tests-reviewed.md)
- [Closing the wrong answers of 0.4.1](closing-the-wrong-answers.md)
- [What the fixes of wrong answers cost the main job](cost-of-the-right-answers.md)
- [Benchmarks before 0.5.0](earlier-benchmarks.md)
- [Runs on separate machines before 0.4.0](earlier-deployments.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [Measuring the finished whole](final-runs.md)
- [The first mends after 0.5.0: losses, owed commands and events](first-mends-after-0.5.0.md)
- [A health system on separate machines](health-system-at-scale.md)
- [The health system, two builds in turns](health-system-in-turns.md)
- [The health system with held stages](health-system-with-held-stages.md)
- [The first hunt and fixes after 0.4.0](hunt-after-0.4.0.md)
- [Large and uneven sites in 0.5.0](large-and-uneven-sites.md)
- [The last hunt before 0.4.1](last-hunt-before-0.4.1.md)
- [The last mends before 0.5.0](last-mends-before-0.5.0.md)
- [A last reading of the changes before 0.5.0](last-reading-before-0.5.0.md)
- [Is the check of latches as strict as the old one?](latch-check-confirmed.md)
- [The promise check after the last mends of 0.5.0](promise-check-after-the-last-mends.md)
- [The promise check of 0.5.0](promise-check-of-0.5.0.md)
- [The shard's records, the first bad days, and the chip](records-bad-days-and-the-chip.md)
- [The release of 0.5.0](release-of-0.5.0.md)
- [The second hunt and fixes after 0.4.0](second-hunt-after-0.4.0.md)
- [Held stages, failing plant, and the shard's speed](stages-plant-and-speed.md)
- [A sweep before the release, and what its seeds showed](sweep-before-the-release.md)
- [Sweeps of the soak after 0.4.0](sweeps-after-0.4.0.md)
- [The final code of 0.5.0](the-final-code-of-0.5.0.md)
- [The peak under faults, on 0.5.0](the-peak-under-faults.md)
- [The third hunt after 0.4.0, and the work on time limits](third-hunt-after-0.4.0.md)
- [The third sweep before the release of 0.5.0](third-sweep-before-the-release.md)
- [Timing held stages and the shorter firing against 0.4.1](timing-stages-and-speed.md)
- [An independent test of the upgrade to 0.4.1](upgrade-test-before-0.4.1.md)
- [Where the time goes](where-the-time-goes.md)
