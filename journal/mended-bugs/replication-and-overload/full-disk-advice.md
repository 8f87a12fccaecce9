# A full disk was taken for a damaged one

**Showed.** A restart on a full disk advised moving the data aside.

**Cause.** A start writes the end of the log afresh, and that failure was reported as one of reading.

**Fix.** It is a `Disk.WriteException`, and the advice is to free space.

**Cost.** None.

**Tests.** `NodeLogTest`.
