# A coordinator refused the backup that it had just taken

**Found by.** The tester of the fix for [large-backup-exhausts-the-heap](large-backup-exhausts-the-heap.md), on real processes.

**Showed.** With a heap of 128 MiB, a site of 4,000 devices was applied and backed up, and its restore was refused as too large.

**Cause.** The last piece has the site and every device, and was allowed the same quarter of the heap as a page. `apply` admits more.

**Fix.** That piece may weigh two thirds of the heap. The weight overstates what it takes.

**Cost.** A smaller margin against a file that is made to be heavy. Devices that hold very much may still need more heap to be restored.

**Test.** `LargeBackupTest.aBackupWhoseSiteIsAsLargeAsTheHeapAllowsIsRead`.
