# What we assume of libraries, and of input

A throw on a loop ends its process. So I, a model that wrote none of the code, read it against what its libraries do, and
looked for input that throws or never returns. I read MicroRaft 0.9's append and vote handlers and its apply loop. For Netty
and the JDK I went by their known behaviour and a test. The tests of the first eight rows failed before their fixes.

## Faults found and fixed

| assumed | in fact | fix | test |
|---|---|---|---|
| 2,000 lines fit on a thread's stack | The matcher took three frames a line. That fits in 1 MB interpreted and under C2, and overflows under C1, so a test passes and a warming leader dies. The client then asks the next leader the same. | A stack of its own. It agreed with the old matcher on 176,769 random searches. | `MatcherTest` |
| Counting tuples bounds a search | `none`, `if` and `put` try none. Two `get`s and 1,997 `none`s were still running after 30 s. | Lines and operators are counted too. | `MatcherTest` |
| A gateway's value is a value | Protobuf lets a `oneof` be empty, and a decimal is a string. An empty one, `NaN` and `1e999999999` threw on the leader; 500,000 digits were logged. | `SampleFilter`. The sample is logged without its value, or the device's later ones would wait for ever. | `OddInputTest` |
| An age fits in microseconds | A `uint64` overflowed, and an ancient event was fresh. | Capped at 100 years. | `OddInputTest` |
| 256 KB of text makes a small decision | A variable repeats 4 KB 32 times a line: 190 MB for one log entry. | `Limits.TUPLE_CHARS`. | `OddInputTest` |
| 10,000 tuples make a small reply | Up to 1.3 GB, against a queue of 128 MB between nodes. | A read past 16 MiB, or a dump past 100, is a mistake. | `OddInputTest` |
| A Netty channel always reports that it closed | With no file descriptor left, `connect` returns a stand-in that never does. The node never dialled that peer again. | The dialler pauses and tries again. | `TlsTransportTest` |
| `ConnectException` means never sent | `HttpURLConnection` silently resends, even a POST, and reports the second try. Another node's 401 then passed for the last word on a transaction that may have run. | Connect first; what fails later may have run. | `FailoverTest` |
| 4,096 decisions make a small reply | The same as for reads, and a watcher would ask for ever. Found by reading. | Pages of 4 MiB. | `OddInputTest` |

A larger stack for the loops would have been one line. But the verifier and the simulator match on other threads, and the
depth that fits depends on the compiler of the moment.

## Assumptions that hold

- **MicroRaft** swallows what a handler or the state machine throws, ignores an append below its commit index, cuts an append
  to its ring's room, repeats a vote unchecked, and ends a node that applies its own removal. The adapter meets each; the last
  by never marking a change as a removal. My guess that a member added again would die on its old removal was wrong.
- **Files.** `force(false)` also syncs an append's new length. New and deleted files are followed by a sync of the folder. A
  failed sync halts and is not tried again.
- **Protobuf** stops at 100 levels, with the exception that each mailbox catches. It turns half a surrogate pair into `?`, which
  the API and the parser refuse first. The parser stops at 32 levels before it recurses further.
- **Netty and Vert.x.** Frames are refused by their header, handshakes time out, replies return to the connection's context, and
  streams heed `writeQueueFull`.
- **Radio input.** 5,000 authentic frames of extreme numbers stop neither gateway protocol (`LyingDeviceTest`).

## A second reading

A reviewer read the sources of the HiveMQ MQTT client's connect, publish and session handlers, and of MicroRaft 0.9's node,
log, state and request handlers. Of Vert.x the reviewer read the HTTP/1 connection, request and response, and of Netty the TLS handshake,
both from snapshots a little older than the releases in use (5.2.0 and 4.2.8).

| assumed | in fact | fix | test |
|---|---|---|---|
| A connect that we gave up on has failed | The MQTT client waits 60 s for the broker's answer, and the bridge 15 s. A session that opened in between showed `online` with no subscription. | It is closed, and the bridge starts over. | `BrokerTest` |
| The read timeout bounds a request | Nothing bounds a write, and with TLS even closing waits for it. | Another thread writes large bodies, and is left behind. | `FailoverTest` |
| Counts bound the heap | 2,000,000 tuples, 1,024 pages of answers and 4,096 outcomes a shard, and 20,000 waiting requests, can each be gigabytes. | Each is bounded in bytes. | `HeapLimitsTest`, `AccessTest` |
| 4,096 changes of followed bags are small | Each may hold a tuple of 128 KB, and a whole bag is one change. They are in every snapshot too. | At most 4 MiB. The limit is fixed, since replicas must agree. | `HeapLimitsTest` |
| A cursor counts the same decisions for ever | A new epoch may have lost the log's end. A reader of the stream that was ahead of it silently skipped as many new outcomes. | The cursor names its epoch. | `WatchTest` |
| A written file is on disk | `rouse init` synced nothing, and deleted a key before writing its successor. | Write aside, sync, rename, sync the folder. | none: it takes a power cut |

For the heap, a fixed size for each building fits neither 2 GiB with 40 buildings nor one large building. An equal share would
give each of those 40 only 6 MiB, and one pool would let a flood in one building stop the rules of all. So a shard may use what
the others leave, and can always have its share. I did not measure the heap under a flood; the weight of a tuple is an estimate.

These hold. The MQTT client checks the broker's host name, completes every publish when a session ends (so the bridge's 256
permits come back), never blocks a publisher, and drops a subscription with its session. MicroRaft takes up only the first
uncommitted change of members in an append, and the leader never has two. Vert.x tells a request of a
connection that closes mid-body, so its permits come back, and fails rather than throws when a file is sent to a closed one.
Netty reports a handshake before any data that follows it. Host names were said to be resolved once, but the
cluster file is read, and its names looked up, every 2 s.

## Keeping out, line by line

| demand | found |
|---|---|
| `init` in one step; mutual TLS; a gateway speaks only for its cells | Built. The name comes from the certificate, and the cell checks it. |
| Tokens with roles, TLS beyond loopback, `safety` apart, revocation, tight files | Built. Only health, the API's description and the console's own files need no token. |
| No nonce repeats | Downlink: a cell's keeper never changes and its epochs outlive the cell's removal. Uplink: counts are in flash before their frames leave, and a device's incarnation outlives its removal. Join: drawn afresh, from a `SecureRandom` seed in real processes. |
| Forged or replayed frames move nothing; the docs say what a thief can do | Built. The docs left out that a gateway can halt a shard; they now say so. |
| Limits, with quick refusals | Stated, with the holes above closed. |

From its source, Vert.x seemed to queue replies without bound for a client that pipelines and does not read. It does not:
`PipeliningTest` was cut off after 150 of 1,400 replies, with or without a guard of ours, so there is none.

## Left open

- A gateway, or the keys of three devices, can halt its buildings' shards by claiming numbers that their logs lack. Demanding
  a second gateway's word would blind a building with one cell to a log that has lost its end.
- Any operator may use the priority `manual`.
- A cluster that starts from nothing with old secrets repeats nonces. The docs forbid it, and nothing enforces it. A mark in
  the credentials fails where they are read-only or copied afresh. Starting counters from the clock would mend the downlink, but an
  incarnation counts only hours.
- Simulated flash is a sparse mapped file. On a full disk its process dies with the JVM's own error.
- Opening one data folder twice in one process drops the first lock, as POSIX has it. No command does that.
