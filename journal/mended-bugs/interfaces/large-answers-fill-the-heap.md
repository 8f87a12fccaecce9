# Streams that nobody read filled the heap

**Found by.** An independent test of the API's limits, on real processes. An [earlier mend](../../decisions/transactions/keys-on-disk.md) had been made by reading.

**Showed.** With 400 MiB of heap, 250 streams that were never read and about 260 answers of 200 KB, a coordinator ran out of memory a minute after the last commit.

**Cause.** A watcher that is behind has its gap filled from the history, one at a time. Up to 4,096 fills waited, each with a decoded page, and stayed when their askers gave up and asked again.

**Fix.** These queues had a bound in number or none, and now have one in bytes.

| queue | bound | beyond it |
|---|---|---|
| Fills, and searches of the history, audit and trends (`SearchTurns`) | Two run at once in a group. Others keep only their question, 1 MiB in all, for 5 s. | "Ask again", where a watcher was told of outcomes as missed. |
| Clients' transactions at a node's leaders (`TransactionRoom`). The API bounded their text, but not what it is parsed into. | A quarter of the heap, by estimate | "Ask again", lowest priority first. |
| Gateways' unread batches (`UnreadBatches`) | 4 MiB a leader | They are read as they come, so the transport's bound holds. |

A watcher's page is also cut to size before it is decoded. Each request used to decode every recent decision.

By reading, the API's bodies and responses, the transport's inboxes and send queues, Raft's proposals and the feeds' changes were bounded in bytes already. The transport's [now have one together](../matches-and-time/queues-add-up-beyond-the-heap.md). Raft's is for each group, and does not follow the heap.
Records that wait for a slow disk (`DecisionHistory`, `VolumeStore`) still have no bound in bytes.

**Cost.** One pass over each transaction's text. A glob counts as the most that any may expand to, so with 2 GiB about 600 such `normal` transactions can wait at a node. A building answers two searches at a time.

**Parsing.** A trial of the new bounds sent 120 requests at once, each of 220 KB of sums, to one coordinator on three cores. It stayed up and gave 108 of them 503, but parsed them on the API's thread, and a client's `safety` transaction got no answer within 10 s.
Lines of over 8 KiB below `safety` are now parsed on one other thread. The flood still took 54 s, and the `safety` transaction committed.

**Tests.** `FloodTest`, `UnreadBatchesTest`, `TransactionRoutesTest`, and on real processes `checks/bugs/cases/large-answers-fill-the-heap.py`.
