# A request that was held up on its way undid a safety put

**Found** by reading, and taken for a limit. An independent test of the core then saw it in five of ten records under load.

**Showed.** A request to open the gas reached a coordinator whose links had stalled. Half a second later a `safety` put shut the gas. When the links came back, the request opened it. The client had sent it only once.

**Cause.** A request counted from its arrival at the leader. The time that it had spent in the client's retries, at another coordinator or in a stalled link was lost.

**Fix.** A request carries its age. The client states it in `Rouse-Age-Ms`, and the coordinator adds its own wait. Heartbeats and forwarded requests bear their sender's monotonic time, from which `TransitTimes` gives the leader a lower bound of the time in the link.
Dates were passed over, since a wrong clock would then refuse new requests or pass old ones. The stamp that an operator's order fetches first would cost each request a round trip.

**Cost.** About 20 bytes in each heartbeat and forwarded request. Nothing is logged, and 0.4.0 ignores the fields. For up to 10 s after a coordinator's machine was suspended, its requests seem that much older.
So do those that are retried through an outage of all coordinators whose length is unknown. Such a request aborts with `nok` if it would change what a `safety` put has set in that time.

**Tests.** `OldWorkTest#aRequestThatWaitedAtACutOffCoordinatorCountsFromItsArrivalThere`, whose two cases failed before, `TransitTimesTest`, and the case resent-request-passes-for-new.

## A limit

In one run a request is sent again with no age, after a `safety` put commits. In the other it is first sent after the put. The cluster reads the same bytes at the same time,
so such a request counts from when it is read. A frozen coordinator [is another matter](../interfaces/frozen-node-renews-a-request.md).
