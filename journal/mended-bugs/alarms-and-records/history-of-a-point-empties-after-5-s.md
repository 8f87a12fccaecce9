# A point's history emptied after 5 s

**Found by.** A trial of records, on real processes.

**Showed.** A search of the history for `a/fan.speed` found its commit for 5 s, and then said that there was none.

**Cause.** A written block is unpacked only if it holds the name's bytes, and it has the device and the point apart.

**Fix.** The bytes sought end at the first dot of the name's last part.

**Cost.** A search for a name with a dot parses more blocks.

**Tests.** `HistoryTest.aPointIsFoundInAWrittenBlock`.
