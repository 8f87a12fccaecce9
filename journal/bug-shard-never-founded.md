# A building added while a node was dead never started

**Showed.** It blocked `apply`, and the removal of that node.

**Cause.** Its founders were fixed for ever, and a founding needs more than a bare majority of them.

**Fix.** If just a bare majority is up, those are the founders and the rest join.

**Cost.** None known.

**Tests.** `LineageTest`.
