# What is a limit, and not a bug

**Problem.** A review of 0.4.0 listed every way in which it fell short of its promises. Some of those no fix can remove, and time spent on them is lost to the others.

**Decision.** The entries below are limits. For each, Rouse must take the safe side and say what it does not know; that has not yet been checked for all of them.
Anything else becomes a limit only with two runs that Rouse cannot tell apart and that need different actions, after an independent check has tried to break that argument.

| why | entries |
|---|---|
| No protocol can know more. | slow-log-ages-a-vote, slow-log-stops-sensor-rules, late-handover-splits-a-match, long-lockout, dead-sensor-counts, [suspended-leader-commits-old-vote](../../mended-bugs/transactions/suspended-leader-commits-old-vote.md), [new-request-is-superseded](../../mended-bugs/matches-and-time/new-request-is-superseded.md) |
| A majority is gone, or a disk cannot be vouched for. | locks-across-sites, three-need-all-three, restart-waits-for-the-other-of-two, disks-fill-without-warning, [forced-recovery-loses-a-far-tuple](../../mended-bugs/backups-and-recovery/forced-recovery-loses-a-far-tuple.md), and the lock of reader-in-doubt-blinds-a-sensor |
| Modbus and BACnet have no lock and no compare-and-set. | covered-foreign-slot-is-erased, [foreign-write-before-read-back-is-erased](../../mended-bugs/matches-and-time/foreign-write-before-read-back-is-erased.md), override-is-overwritten, old-gateway-writes-after-a-forced-move, wired-votes-yes-and-refuses, drive-locked-out-after-power-blip, wired-timed-hold-outlasts |
| The channel cannot carry it. | wide-read-never-commits, if it is refused with its cause; matches that are shorter than a wake period |
| It was chosen, and is told. | skipped-readings, [restless-sensor-loses-readings](../../mended-bugs/matches-and-time/restless-sensor-loses-readings.md), holds-end-early, later-hold-splits-a-commit |
| It is the trust model. | plain-at-rest, bacnet-server-is-open, mqtt-publisher-has-the-token, wake-calls-have-no-tag, stolen-keys-halt-a-building, expiry-by-a-wrong-clock |
| It is speed. | two-counter-jam, storm-drains-a-far-detector |
