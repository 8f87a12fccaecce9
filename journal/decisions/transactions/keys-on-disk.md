# The answers for keys on disk

**The problem.** A building keeps each key's answer for 11 minutes. The answers were in the heap, at most 256 MiB of them, and in every snapshot.
Sixty-four clients made 15,500 to 20,900 transactions a second until key 1,510,712, and then none. For good that is 2,290 a second.

**The roofline.** A small answer takes 178 bytes, and 8 more in its page's directory. At 15,000 a second that is 2.8 MB a second to write, 1.8 GB to keep, and
10 million keys to tell from a new one. No disk minds the first two. The third must read no disk, since nearly every key is new.

## Where the answers go

| option | |
|---|---|
| A larger constant | 1.8 GB of heap, written again with each snapshot. Not built. |
| Keep 11 minutes of the log, and point into it | The log is shared by all of a node's groups, and a new member would need it all. Not built. |
| The history, which has every decision on disk already | It may have gaps, and is copied after a member votes. A key must never be missing. Not built. |
| An embedded store such as RocksDB | It cannot run on the simulated disk, and its compactions are wasted on data that expires in order. Not built. |
| **Files that never change, shared by the snapshots** | Chosen. Each byte is written once, and a file goes whole. |

The log's base names a snapshot, and the snapshot names its files. Each is durable before what names it, so a power cut leaves only litter.

A member with an empty disk needs longer for 1.8 GB than the leader's tail of 4 MB lasts, so it will need a second snapshot, and with whole snapshots it would never
catch up. Files are therefore named by their digest, and the member passes over those that it has. That needed no new message: it counts them among the pieces that it holds.
For the same reason a restore keeps the index of the pages that it already had. Pages end at 1 MB and at each minute of the steady clock, so replicas cut them alike, and a quiet building
does not carry a megabyte of forgotten answers.

## The index

These were judged by arithmetic, and only the last was built.

| option | |
|---|---|
| A filter for each file | 1,800 cache misses for each new key. |
| One table, as before | Each rebuild would stop the shard for a pass over 10 million slots. |
| **256 tables of 8-byte slots** | 39 bits of the hash and the answer's number. A rebuild handles 40,000 keys. |

One new key in 50,000 looks like an old one, and waits for a read. Reads are off the leader's loop, which opens a race: the same key may arrive again, run and end
meanwhile. So a search that finds nothing is followed by one of the answers that have come since. `KeysOnDiskTest` has two keys whose hashes share those bits.

## What it costs

- A start used to check all of a snapshot. I first checked only the files' lengths, and `DiskFaultsTest` then saw a node start with a flipped bit and stop later. A start now checks the first 64 MB.
  Damage beyond that stops the node when it is read, and is never taken for an unknown key.
- A backup reads the files on the leader's loop, a megabyte at a time. It leaves out a page whose keys are forgotten before it gets there.
- Clients can now take 4 GiB of each member's disk for a building. So the old limit comes back while any member's disk is low.
- Release 0.3.0 would take a snapshot without its files, so none is shared until the cluster version is 4.

## Measured

`benchmarks/etcd`, spread, on 32 cores whose host was busy, in this order. Every count was exact.

| | a second | p99 ms |
|---|---|---|
| Release 0.3.0, 6 s | 7,641 | 37 |
| The same again | 17,210 | 7.6 |
| etcd 3.4.16 | 6,864 | 27 |
| Keys on disk | 8,833 | 35 |
| Release 0.3.0 again | 6,700 | 48 |
| Keys on disk, 200 s | 9,629 | 29 |

The last run passed the old limit, with 1,990,552 keys and 368 MB on a member's disk. No thread of a reactor was over 37% busy near its end, so the clients probably waited for syncs; that was not measured.
The release's own runs differ too much to say whether the speed has changed. **15,000 a second for 15 minutes has not been shown**, nor twice etcd's rate, nor a member catching up with gigabytes on real processes.

## Large answers filled the followers' heaps

With only the disk's limit, 5,000 answers of 200 KB were all taken. On two cores, two of three coordinators with 2 GiB of heap then stopped for want of memory; on 6 and 16 cores they did not.
The old limit had also bounded how much a client could log in 11 minutes. By reading, a member's history blocks and key pages wait for its background threads, and only the leader's backlog refuses new keys.
Now the bytes of answers beyond 256 each count against the heap's share, which gives large answers the limit that they had. The backlog itself still has no bound in bytes, and millions of small answers leave
room for more large ones.

**That guess was wrong, or not the whole cause.** With the limit back, two coordinators still ran out of memory, each after it came to lead, with 125 MB on disk. The test also has 256 watchers that never read.
By reading, each one's gap was filled from the history at once, with its own decoded copy of up to 512 large decisions. Gaps are now filled one at a time.

A block of the history now also ends at 1 MB, where it ended only at 512 decisions, so at most about 16 MB wait to be packed. That was not measured by itself.
