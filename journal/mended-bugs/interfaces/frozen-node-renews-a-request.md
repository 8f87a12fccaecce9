# A request that lay unread at a frozen coordinator undid a safety put

**Found** by reading [the fix for resent requests](../matches-and-time/resent-request-passes-for-new.md).

**Showed.** A request to open the gas was sent to a coordinator under SIGSTOP. A `safety` put shut the gas through another. When the first went on, the request opened it.

**Cause.** A request counted from when it was read.

**Fix.** The API looks at its monotonic clock ten times a second. For a second after a gap of over a second, each request counts from the start of that gap (`UnreadTime`).

**Cost.** A new request in that second aborts with `nok` if it would change what a `safety` put has set since the gap began.

**What remains.** A shorter standstill is not noticed, nor one in which the monotonic clock stops too, nor a backlog that takes over a second to read. A lower threshold would refuse new requests on any busy machine.

**Mended in full** by [the latch](../../decisions/holds-and-stages/safety-latch.md), which deleted `UnreadTime`.

**Tests.** The case of this name, and `UNDATED_REQUEST` in `SafetyLatchTest`.
