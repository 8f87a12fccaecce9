# Large answers to small transactions filled the heap

**Found by** an independent test of the API's limits.

**How it showed.** A transaction of 250 `rd` lines on a tuple of 4 KB has an answer of 1 MB. When 3,000 slow clients sent it over TLS, a coordinator with 2 GiB of heap
ended with `OutOfMemoryError`. At 400 MiB it took 1,000, with one key or with a key each.

**Cause.** Every read reserves room for its answer before it asks a leader. A transaction did not. Its answer was written out at once, and
stalled readers were cut off more slowly than the answers came. Under new keys the leader filled up too, since an answer counted
toward its quota only once it was committed.

**Fix.** The leader sends an answer of over 16 KiB, or 256 KiB for `safety`, only once the node has room for it. The node asks again under the same key, as a client would.
Reserving room beforehand was passed over, since transactions that wait for devices would keep it from all reads.

That alone left the case with new keys failing. A leader now takes no new key below `safety` while it has 4 MiB of uncommitted answers. That still failed when
all had been admitted and waited for one device. So once the room is overfilled by 16 MiB, those below `safety` abort in place of their commit.

**Cost.** Such an answer takes a second round trip to its leader. If there is no room for 5 s the client gets 503, and learns the outcome by its key.
In such a flood small transactions are aborted too.

**Tests.** `TransactionRoutesTest`, `HeapLimitsTest`, and the case `repeats-of-a-large-answer-fill-the-heap`.
