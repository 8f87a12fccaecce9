# A run of elections passed for an outage of all coordinators

**Showed.** One real run of 300 starved cells had 19 changes of leader and failed `honest-doubt` 44 times. Its record was gone. An older record had 40 such findings, and each of the 20 that it lists names a store bag as unheard.

**Reproduced.** A real run at a tenth of the processor time had three elections and passed, as did 28 simulated runs that starved and paused the coordinators: a pause brings few elections. Starving them and cutting each off at random,
and judging the record without its faults, gave the same finding in 7 of 64 seeds. Those runs had seven take-overs that logged an outage, though no coordinator had stopped.

**Cause.** A leader's first entry starts a new steady clock. A member that applies it only in a later term needs to know when it was made, or else it logs an outage, and every rule forgets its steps.
[The earlier mend](../matches-and-time/slow-first-batches-hide-a-match.md) kept that time for one term, and only for entries that came from their own leader. By the code, three cases were left:

- A leader is elected again before its own first entry is committed.
- The next term's first entry replaces the time of the term before.
- The entry comes from a later leader, which never serves.

**Mended.** `Receipts` keeps the time for each of 32 terms, a leader's own too, and a leader sends the ages of the older entries that it passes on. None of 200 seeds then logged an outage or failed that check, which is unchanged. `StarvedCampusTest` keeps four of the seven.

**Not built.** Taking any small step back of the clock for no outage. A suspended machine's clock would make a long one look small.

**Left.** A member that has installed a snapshot, and leads before it gets any further entry, still logs an outage if its leader had no age for it: the snapshot was from disk, or ended with an entry of the log's own. It really does not know the time.

## What else those seeds found

Three of the 200 failed `no-false-miss`: [a skipped break kept a vote](../matches-and-time/vote-on-a-skipped-reading.md#a-skipped-break-kept-a-vote). Eight failed `shown-in-time` even with the faults on record; in those that were read, a part showed as pending for 5.1 to 5.6 s. That is not traced.

## Straight after a snapshot

A member that led straight after installing a snapshot dropped a pending brief hold, as after a real outage. The leader now sends the age of the snapshot's last entry with its pieces, which older nodes ignore.
`SnapshotAgeTest` shows that the age arrives, and `LeaderFromSnapshotTest` that the hold stays. That test's log had told the new leader nothing, just as after a power cut, and now tells the age.

## An append that brought nothing new

**Showed.** Seed 57 of `StarvedCampusTest` failed with 17 findings. In b02, term 5's leader logged an outage of 5.3 s.

**Cause.** That member had term 3's last entry promptly, and was cut off before it heard of the commit. When the cut healed 5.3 s later, an append of term 3 came that added nothing to its log.
It noted the log's last entry as received again, which replaced the true time. As leader it passed the wrong age on.

**Mended.** An entry keeps the time at which it first came (`ReceiptsTest`). No message or timer changes. That take-over now loses 29 ms, and the seed passes unchanged. No wider sweep was run.

**Left.** By the code, a term has one time, that of its newest entry. If a new entry comes late, the earlier ones that are not yet applied look as late, so an outage can still be logged. No run has shown that.
