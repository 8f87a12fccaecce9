# A building added while a node was dead never started

**Showed.** It blocked `apply`, and the removal of that node.

**Cause.** Its founders were fixed for ever, and a founding needs more than a bare majority of them.

**Fix.** If just a bare majority is up, those are the founders and the rest join.

**Cost.** None known.

**Tests.** `CatalogEpochsTest`.

**A second example.** A node that had died less than 1.5 s before the `apply` still seemed up, and was made a founder. A later site that adds a building now
waits first until each node has answered a new directory or is seen to be down. That costs one more entry in the catalog, and up to 1.5 s beside a node that
has just died (`FirstStartTest`). What remains is [a death after that](founder-dies-before-its-shard-begins.md).

**A bug of that fix.** The wait had no end. A node whose disk hangs stays up and never has the new directory, so it kept that site, and every later one, out of the log.
The wait now ends after 5 s (`FirstStartTest.aNodeWhoseDiskHangsKeepsNoSiteOutOfForce`). The answer to an `apply` still waits for such a node, as it did before.
