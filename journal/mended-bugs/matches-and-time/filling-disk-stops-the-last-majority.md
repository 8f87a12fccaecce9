# With one coordinator down, a filling disk cost the majority

**Found by** an independent test of the fix for [full disks](full-disk-deletes-records.md). No release has it.

**Showed.** One of three coordinators was down, and another's disk filled. It gave up no history, though both others had it, and stopped. No `safety` transaction could commit. Freeing space did not help, since a restarted member waits for the third.

**Cause.** Only members that were up counted as keeping the records, and of three it takes both others.

**Fix.** A member that is down counts as this process last heard it. One keeper must still be up.
Counting every silent member was passed over: after a restart, a node does not know that one has given its records up.

**Cost.** If the absent member's disk is lost, one replica has the oldest records until they are copied.

**Test.** `ProvenRecordsTest.aMemberThatIsDownCountsAsAKeeperIfItHadRoomAndAnotherIsUp`.
On real processes it now gives up history. That run's traffic outran the deleting, so it still stopped later, as 0.4.0 did.
