# A leader showed a part's state, and an alarm's id, before its log had them

**Showed.** Both were found by reading what each message of a leader rests on, and then seen in tests. A key was told `applied`, and after a failover `pending`. Status listed an alarm whose id the next leader could give to another, which an acknowledgement would then have closed.

**Cause.** Both answers came at once from the leader's own state, which has the facts that it has only proposed. `superseded` and `dropped` came from there too.

**Fix.** A key's answer waits for the commit unless all its parts are `pending`. Status must answer even while the log is stuck, so it leaves out the alarms whose ids are not committed.

**Cost.** Looking a key up can take one commit longer. An alarm shows one commit later.

**Tests.** `UnloggedNewsTest`.

## The rest of that reading

| a leader says | it leaves |
|---|---|
| To a gateway: a roster, with its epoch and incarnations | after a barrier |
| A prepare, a release, a floor, a welcome, a logged sample | after the commit |
| A tentative prepare, a probe, a call | at once. No device locks for them, and a verdict on them counts only in that session. |
| A commit | after the commit, or at once if the home's log has the decision |
| To a shard: prepared, a commit, an abort, a feed | after the commit |
| "It aborted" to an inquiry, settled, "my feed has passed it" | after a barrier |
| A request, other progress, what a name means | at once. They can only lead to a later promise, or to an abort. |
| To a client: an outcome | after the commit |
| A bag, "no such key", an explanation, an operator's order | after a barrier |

| number | why the next leader cannot confuse it |
|---|---|
| Transactions, tokens, tuple ids, batches between shards | They have the term. |
| Sessions | They are random. |
| Parts | See [the old ready](old-ready-counts-for-new-part.md). |
| Feed cursors | They are fed only once committed. One in an answer only makes its home wait. |
| Incarnations, cell epochs, the stream's cursor | They leave only once committed. |
