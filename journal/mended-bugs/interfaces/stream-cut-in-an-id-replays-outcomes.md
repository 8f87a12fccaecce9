# A stream that was cut in an id replayed outcomes

**Found by.** An independent test of the clients behind nginx.

**Showed.** `rouse watch` showed outcomes twice, and some from before it started.

**Cause.** The proxy passed a cut on as a clean end, and the client resumed from the unfinished `id:` line.

**Fix.** The client drops a last line that has no line end. It now reads a character at a time from its buffer, at a cost that was not measured.

**Test.** `CutStreamTest`.
