# A request that waited in a connector undid a safety put

**Found by.** An independent test of the clients and connectors.

**Showed.** A request to open the gas was published to the MQTT bridge, and a `safety` put then shut the gas. The request opened it again. That happened if it had waited behind 32 others, or on a stalled link from the broker, or was published again after `unavailable`. A write that waited in the BACnet server did the same.

**Cause.** [A request carries its age](../matches-and-time/resent-request-passes-for-new.md), but the Java client counted that from the call of `submit`. The time before was lost.

**Fix.** `RouseClient.submit` also takes an age. The BACnet server counts from a write's first arrival. The bridge counts from the last probe that the broker had answered when the key first came, since the message left the broker after that. It keeps that time until the key has an outcome, for up to 65,536 keys.

**Cost.** The bridge probes once a second. So a message that is published up to about a second after a `safety` put, and would change its value, also aborts with `nok`.

**A limit.** The times are kept in memory. A request that is repeated to a restarted connector counts from the repeat, as does one whose first copy never reached it.

**Tests.** The cases mqtt-request-undoes-a-safety-put, with two variants, and bacnet-write-undoes-a-safety-put. All four failed before.
