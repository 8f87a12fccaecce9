# A backup that was taken on a fast clock could not be restored

**Found by.** The independent check; the second restore by the author of the first fix.

**Showed.** An independent check took its last backup while the coordinators' clocks were 40 days ahead. With the clocks right again, `restore` refused it, and would have for 40 days. Release 0.2.0 restored it.

**Cause.** The first fix for a [restore on a slow clock](slow-clock-restore-deafens-devices.md) refused any clock that was behind the backup's date. The date alone cannot tell which of the two was wrong.

**Fix.** The date no longer refuses anything. The backup's floor now covers its terms and part numbers as well as its epochs. A clock that is past that floor is believed. Any other may be slow, and then the epoch passes the floor and the date.

Always passing the date would be simpler. But that puts the epoch in the future, where a second restore of the same backup gives it out again, and its nonces with it.

**The second restore.** If the lost cluster had begun an epoch while its clocks were ahead, every restore gave the one after it. Now a backup also says the earliest time at which it can have been taken:
the date of the first site plus its shards' age, which owes nothing to the date. When the epoch must pass the backup's, it passes it by the time since then (`RestoredEpoch`), and so grows by a second each second like any other.
That also holds for good if the backup itself shows that its epoch was ahead of its date.

**Cost.** Such an epoch is further ahead, by the time for which the lost cluster was switched off; or by the age of its oldest kept site, if the first is no longer kept.

**With right clocks.** The author of the last attempt found that the same could happen with no wrong clock. A few pauses or failovers put a shard's terms some seconds ahead of the clock. A backup that was
restored within those seconds counted as one from the future, and its epoch went ahead by all the time for which the cluster had ever been switched off: 40 days in the test. A second restore then went below it.
Now, if the clock has passed the backup's date and its counters are less than an hour ahead of that, the epoch is ahead by just as much as they were.

**What the file and the clock cannot mend.** A backup whose date was ahead too is restored before that date, and again after it. The same goes for a backup from before the clocks went wrong, and for one from an earlier release.

A restore into empty coordinators has only the file and the clock to go by. The gateways have been restarted, the file may be a copy, and any device may be away or blank. So take two clusters with one past up to an early
backup. Then one has its clocks put 40 days ahead, and the other is switched off for 40 days. Each begins an epoch and is backed up, and the two files can be the same.

1. The first cluster's file is restored on day 30. Its epoch must pass day 40, and what that cluster may have used since the backup: day 70. So that file needs more than day 70 on day 41.
2. The second cluster's file is restored on day 41, and a moment later its early backup, which gets day 41. So that file must not get more than day 41.

No choice meets both. Putting the early backup further ahead only moves the argument to a longer time. Refusing step 1 is the bug that this began with.

**Tried.** Never believing the clock for a backup whose epoch is ahead of its earliest possible date. That passed case 1, and failed case 2, where every clock is right: the cluster no longer committed. It was undone, and case 2 is now a test.

Dating the backup by the client's clock was not built. It does not help if that is ahead too, and a slow client would put a right cluster's epoch ahead for good.

**The gateways mend it.** That argument holds only if the file and the clock are all that there is. A gateway has been given every cell epoch, term and floor, so it now keeps the highest on disk and reports them.
The keeper issues a cell's epoch above that. A shard that is paused, or whose devices have yet to join its new epoch, raises its terms and part numbers by an order of its own.

| option | why not |
|---|---|
| The gateway syncs before it uses an epoch, and refuses a lower one | A hung disk would then stop the radio, and a refusal leaves the cell unserved where a report mends it. |
| `resume` passes the highest | A gateway that starts after `resume` is never heard, and `compare` would run on numbers that devices ignore. |
| Raise the numbers whenever a gateway is ahead | Devices that are ahead of the log are how old disks are found out, and this would hide them. |
| Pass the gateway's word by a fixed margin | A stolen gateway could restart the leader for ever. Doubling the distance, up to ten years, bounds that at some twenty times. |

If every gateway's disk is lost too, [the devices tell of their epoch](../matches-and-time/later-epoch-locks-a-device-out.md). Firmware of 0.4.0 or earlier cannot, and needs a power cycle as before.

**Tests.** The cases on clocks in `BackupContentsTest`, and `HighWaterTest`. Three replace one that demanded the refusal, and instead restore on clocks that are behind, and check that no nonce, id or term is repeated.
`rightClocksRepeatNothingThoughTheBackupsTermsHadOutrunThem` guards the fix for right clocks, and `anOlderBackupRestoresAfterOneOfAClusterThatWasLongSwitchedOff` is case 2.
`aSecondRestoreGoesOnOnceTheClocksHavePassedABackupsWrongDate` is the case that only the gateways mend.
`aBackupFromBeforeTheClocksWentWrongPassesTheirEpochThoughTheGatewaysDisksAreLost` is the one that only the devices mend.
