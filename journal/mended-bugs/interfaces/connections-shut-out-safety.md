# A node with no connection left shut out `safety`

**Showed.** At 16,384 connections, a coordinator closed a `safety` client's new one too.

**Cause.** The limit is applied as a connection is accepted, before anything says whose it is.

**Fix.** A tenth more connections are spare. One is kept only if its first request is a transaction of a token that may send `safety`, and ends with
the answer. When none is left, the one that has been silent for longest gives way. Closing idle ordinary connections was passed over: any stranger
could then cut off the clients that work.

**Unfinished requests.** The trial that found this also saw thousands of them delay a commit by 10 s. 17,500 short ones delayed `safety` by under 1 s, and as many unfinished bodies by 2 s.
But 17,500 headers of 30 KB filled a heap of 400 MiB, and no request was answered any more. They need no token. A connection also kept the buffer of long headers that it had finished.
That is probably what the trial met. `HeadMeter` now closes a connection whose unfinished headers pass 4 KiB once all such take 8 MiB, and one with long headers serves only one request.

**The reading still kept `safety` waiting.** The node read all those 525 MB, in the order in which the connections had come. Beside the other cases of CI, the variant `whole` got no answer within 20 s in two runs
of two, and the other variant in one. The case was then taken out of CI, which was wrong.

The case's own client was a suspect, since it spends 11 s of processor time on making the connections. So a copy of the case timed each step, on one core beside four busy loops. Its slowest request had connected and been sent
within 1 ms, and was answered after **17.3 s**. The API's one thread used 6.7 s in the run, and no other thread over 0.8 s.

**Second fix.** A connection's first read is now 4 KiB. If its headers are then unfinished, it is not read again until its turn, and a loop gives one turn between two readings of its sockets (`LongHeadTurns`).
The thread works as much as before (7.6 s), but the slowest request took **1.3 s**. That is one run each.

| passed over | why |
|---|---|
| Refusing long headers when many wait | Under TLS, the first record of a large body looks like long headers, so a crowd of honest clients would be cut off. |
| Serving the newest connection first | The flood's next connections would bury the `safety` one. |

**What stays.** Setting up each connection, and its first 4 KiB, still come in order. So does a TLS handshake, and a flood of those was not tried. A request whose first TLS record is over about 3 KiB takes its turn among the long ones.

**Test.** `AccessTest.aNodeWhoseConnectionsAreAllTakenStillTakesSafety`, `LongHeadTurnsTest`, and `checks/bugs/run connections-shut-out-safety`, which is back in CI unchanged. Beside four other cases on two cores, of a machine with a load near 100, both variants passed three times of three. The slowest requests took 0.9 to 1.2 s, and 1.1 to 1.9 s for `whole`.
