# A step of the clock hid decisions

**Showed.** `history --since` left out all that came before a decision with a time that was too old, and exited with 0.

**Cause.** The walk took one old block for the end.

**Fix.** It goes through all that the member has. Outlines of files are remembered, so old ones are read once. A gap is passed over only if the decisions on both sides of it are too old.

**Cost.** The first search after a start may read a building's whole history, up to 256 MiB, in pages of four files. This was not measured.

**Tests.** `WholeHistoryTest`.
