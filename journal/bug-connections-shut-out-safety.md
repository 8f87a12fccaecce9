# A node with no connection left shut out `safety`

**Showed.** At 16,384 connections, a coordinator closed a `safety` client's new one too.

**Cause.** The limit is applied as a connection is accepted, before anything says whose it is.

**Fix.** A tenth more connections are spare. One is kept only if its first request is a transaction of a token that may send `safety`, and ends with
the answer. When none is left, the one that has been silent for longest gives way. Closing idle ordinary connections was passed over: any stranger
could then cut off the clients that work.

**What stays.** The trial that found this also saw thousands of unfinished requests delay a commit by 10 s. That has not been traced.

**Test.** `AccessTest.aNodeWhoseConnectionsAreAllTakenStillTakesSafety`.
