# A damaged date in the history hides commits

**Found by.** An independent test of the records, on real processes.

**Showed.** One wrong bit left 10 of 15 commits, with none `missed`.

**Cause.** Only a block's decisions had a checksum, and a search passed over blocks by their dates.

**Fix.** Each block has a CRC. One of 0.4.0 or before is compared with its own decisions. A damaged block is a gap, which the other members fill.

**Cost.** Five bytes a block. Older blocks are unpacked whenever their file is read.

**Tests.** `HistoryTest`, which flips every bit of a file in both forms, and `checks/bugs/run damaged-history-date-hides-commits`.
