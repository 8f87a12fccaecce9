# Rolling only from 0.4.1

**The problem.** About 90 places asked for the live cluster version, so that nodes of 0.3.0 and 0.4.0 could run beside this release. Each was a second way
to do something, and the soak ran only the first. [The same cut](rolling-only-from-0.3.0.md) was made once before.

**The danger.** With the gates gone, a leader writes version 5 at once, even on data of version 1 to 4. An old replica that gets such an entry stops.

| option | verdict |
|---|---|
| Serve nothing until the catalog has raised the version | The rise needs every coordinator, so one dead machine would stop a campus. It is also one more state to test. |
| Read every stored version below 5 as 5 | Not enough by itself. 0.2.0 was shut out by its lack of a seal, but 0.3.0 and 0.4.0 seal their messages. Until their first heartbeat they could elect a new node, and stop at its first entry. |
| Deal with no coordinator until its heartbeat is heard | Safe, but every restart of every cluster would wait for heartbeats. |
| **The same, only while the directory's stored version is below 5** | Chosen. `GuardedTransport` neither sends to nor hears such a node. Other clusters pay nothing. |

**What was kept apart.** `CommittedState` has two versions. A leader logs at 5 or later. Replay, and the recorders of trends and audit, go by the version that each entry was logged with.
Raising both would have begun a replica's ordered trends at a different entry than on a replica that had replayed under the old release.

**What else went.** Raft's `StandIn`, the gap for gateways without credits, key images without files, and the command's own judging of harmful edits for an old catalog. The command now refuses to edit such a cluster.

**Tests.** `OutdatedNodeTest` used to forgive whatever was sent in the first second, and no longer does. `test_upgrade` starts real clusters of all five releases.
Four shard tests made old state by running a leader at version 3 or 4. `TestLog.inheritAllFrom` now rewrites their log without the newer fields, which is close to what the old release wrote, but not the same.

**A wrong guess.** Two upgraded coordinators of three were expected to serve beside the old third. They do not: both have restarted, and [a member rejoins](../../../docs/how-it-works/replication.md) only once enough others have answered.
They wait for the third to be upgraded.
