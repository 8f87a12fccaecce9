# A backup that was taken on a fast clock could not be restored

**Found by.** The independent check; the second restore by the author of the first fix.

**Showed.** An independent check took its last backup while the coordinators' clocks were 40 days ahead. With the clocks right again, `restore` refused it, and would have for 40 days. Release 0.2.0 restored it.

**Cause.** The first fix for a [restore on a slow clock](bug-slow-clock-restore-deafens-devices.md) refused any clock that was behind the backup's date. The date alone cannot tell which of the two was wrong.

**Fix.** The date no longer refuses anything. The backup's floor now covers its terms and part numbers as well as its epochs. A clock that is past that floor is believed. Any other may be slow, and then the epoch passes the floor and the date.

Always passing the date would be simpler. But that puts the epoch in the future, where a second restore of the same backup gives it out again, and its nonces with it.

**The second restore.** If the lost cluster had begun an epoch while its clocks were ahead, every restore gave the one after it. Now a backup also says the earliest time at which it can have been taken:
the date of the first site plus its shards' age, which owes nothing to the date. When the epoch must pass the backup's, it passes it by the time since then (`RestoredEpoch`), and so grows by a second each second like any other.
That also holds for good if the backup itself shows that its epoch was ahead of its date.

**Cost.** Such an epoch is further ahead, by the time for which the lost cluster was switched off; or by the age of its oldest kept site, if the first is no longer kept.

**What has no fix.** A backup whose date was ahead too is restored before that date, and again after it. The second restore sees only the backup and a clock that is past all of it,
exactly as for a cluster that had right clocks and was switched off for a while. That one must get the clock's epoch, or a later restore of an older backup would go below it. So this one gets it too, although the first restore had to
go further. The same goes for a backup from before the clocks went wrong, and for one from an earlier release, which does not say how early it can be. No coordinator that is left knows of the epoch in between.

Two more ways were thought through, and not built. Dating the backup by the client's clock would show that its epoch was ahead; but a slow client would then put a right cluster's epoch ahead for good, and bring this bug
about where there was none. And a device that has had power still knows the first restore's epoch; but only in RAM, and the new one is chosen before any device is heard.

**Tests.** The cases on clocks in `BackupContentsTest`. Three replace one that demanded the refusal, and instead restore on clocks that are behind, and check that no nonce, id or term is repeated.
`norOnceTheClocksHavePassedABackupsWrongDate` shows the case that is left, as an expected failure.
