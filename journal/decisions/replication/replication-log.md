# One plain log for each node

**Problem.** A node has 15 to 60 groups, and a commit is on the main job's path twice. A file for each group would
queue that many syncs on one disk.

**Measured.** 4,000 synced batches of sixteen 300-byte entries, twice, on an ext4 virtual disk of a busy machine:

| | p50 | p99 |
|---|---|---|
| append, checksum and `fdatasync` | 471, 444 µs | 938, 829 µs |
| RocksDB 11.8.1, a synced `WriteBatch` | 525, 451 µs | 1,034, 1,121 µs |

The sync is nearly all of it. I had expected RocksDB to be clearly slower. The plain log won on other grounds: the
same code runs on the simulated disk, with crashes inside writes; there is no 92 MB native jar; and entries are read
only at start-up, so an index buys nothing.

**Choices.**
- One frame for each sync, so a torn write can spoil only the last frame, and a bad frame before a sound one is damage.
  Each segment names the length of the one before, which exposes a tail damaged later.
- Damage stops the node. Discarding the folder by itself would be safe for one node, but a bug in the reader would then
  empty every node at once, and they would found new groups.
- The log keeps an image of each group, sharing the member's entries, and rewrites the oldest by itself. Asking groups
  to snapshot would not have worked for one that is stopped, and costs 200 MB for a large idle one.
- Each record carries the commit index, so a restarted member has its state before there is a leader.

**Snapshots.** With 200 MB snapshots at 5,000 entries a second, p99 was 430 ms. It fell to 22 ms after two changes made
together, so I cannot say which mattered: members now snapshot at different entries, and the benchmark's machine stopped
allocating 200 MB on the loop. `Machine.snapshot()` does run on the loop, so a large state should share unchanged chunks.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Files

| file | holds |
|---|---|
| `log-N` | about 4 MB of all groups' changes, one checksummed frame for each sync; the open one ends in up to 256 KB of zeros, which make syncs faster |
| `newest-N` | nothing; it shows that `log-N` must exist |
| `snapshot-N` | one group's state, in checksummed pieces |
| `shared-N` | up to 1 MB of a building's answers for keys, or one larger answer, in checksummed blocks of 4 KB; all the snapshots that have those answers name the same file |
| `mark-N` | nothing; it is the mark of a disk from before cluster version 3 |
| `lock` | keeps a second process out |

The formats are in `servers/replication/src/main/proto/replication.proto`, and the frame in `store/FileFrames.java`. A member takes
a snapshot when its log has grown to twice the last one (at least 1 MB, at most 80 MB), and at every 200,000th entry, or every 20,000th beyond a node's first 32 groups. Its loop only captures
the state, and another thread encodes it. It holds the latest snapshot and the entries since in memory. The log on disk stays near twice those entries plus four segments.

The answers for keys are written once, and only an index of about 14 bytes a key stays in the heap. A repeated key is read from disk on another thread. A member that needs a snapshot
is sent only the `shared-N` files that it lacks. A file goes at the first snapshot after its keys are forgotten. Until the cluster version is 4, the answers are in the heap and in every snapshot.

### Figures

Failover, from the fault until a new leader serves, on the virtual clock (0.25 ms links, 0.5 ms syncs, 1,000 seeds):

| members | p50 | p99 | most |
|---|---|---|---|
| 3, killed, from when its machine refuses connections | 29 ms | 53 ms | 54 ms |
| 5, the same | 30 ms | 53 ms | 70 ms |
| 5, paused or isolated, when only the group's own silence is timed | 402 ms | 402 ms | 402 ms |

From proposal to apply, with 300-byte entries on real threads and files. All nodes share one JVM (G1) and one ext4
virtual disk, with no network, on a 32-core Xeon that was busy with other work. One run each.

| nodes | groups | entries/s each | snapshots | p50 | p99 | elections |
|---|---|---|---|---|---|---|
| 5 | 1 | 2,000 | 2 MB | 1.3 ms | 6.4 ms | 0 |
| 5 | 15 | 1,000 | 2 MB | 1.8 ms | 62 ms | 0 |
| 3 | 1 | 5,000 | 200 MB | 1.2 ms | 22 ms | 0 |

In the second row, the heap that the five nodes shared paused for 20 to 100 ms at a time.

```
T="mvn -q -pl servers/replication -am test -Dsurefire.failIfNoSpecifiedTests=false"
$T -Dtest=LeadershipTest -Dfailovers=1000
$T -Dtest=CommitBenchmark -Dnodes=3 -Dshards=1 -DperSecond=5000 -DsnapshotMb=200 -Dseconds=40
$T -Dtest=SeededFaultsTest -Dseeds=6000
```
